# One place for keys

## The problem

A group has had one key for ever, and about 25 places relied on that in one of two ways. Some used the key to check a signature. Others used it as the group's name: a replica's marker, an
archive's checkpoints, a backup's manifest, the index's origin, `Network::extends`. Both were a `PublicKey`, so nothing showed which was which, and each would break differently once a key can change.

The worst case is silent. A mark that failed to verify counted as no mark, since a witness must not be able to stop a group with a forgery. A group that is put back to before a change of its key
has the old network file too. It would take every mark under its newer key for a forgery, let those very witnesses vouch, and go on from old disks.

## The design

- `GroupId` is a group's first key, and checks nothing. It is encoded and printed as the key was, so no stored byte has changed.
- `Keyring::verify` is the only caller of `PublicKey::signed` for a group's signature. It says *valid*, *forged* or *unknown key*.
- A signature alone cannot show the difference between the last two. So a key is named by the revision of the network file that has brought it, and 0 names the first. A key from a later revision than
  the node's own is unknown. So is every key of a group that the file lacks.
- A mark can name a later key, in a new variant of what used to be an `Option`. Marks by a first key are encoded as before. Nothing makes the new variant yet.
- An unknown key means wait. Whoever holds such a mark keeps it and shows it. The answer that carries it vouches for nothing, ends no doubt, and leaves its witness unheard in an override.
  At a start it also counts as an objection to archives that have restarted. The replica's troubles name the witness and the revision.

## Options

Only the last was built, so these are reasons and not measurements.

| option | result |
| --- | --- |
| Take every bad signature for an unknown key | A forgery, which is ignored today, would hold a group up. |
| Take it for one if the archives claim a later revision | Needs no new bytes. But witnesses matter most when the archives have been put back too, and then these claim nothing. |
| An unknown key stops the group, as a true mark does | Anyone can name revision 2^63. One stolen gateway could stop every group. |
| Only ignore the answer | Not enough. A ledger whose archives have restarted goes on after 1.5 s of silence, and an ignored answer is silence. The second story is this case. |
| **Ignore the answer, and count it as an objection** | Chosen. A witness could already be silent, and already object, so a liar gains nothing. |

## How it was checked

The traces of seeds 0 to 29 are identical before and after. At first eight differed, although no byte of a true mark had changed: the simulator's liar alters a message by its shape in `serde`, and the
mark had got another. A mark by a first key now has its old shape too. So the liar never invents a later key, and a story does that instead.

No command changes a key, so `stories/unknown_keys.rs` signs each mark again on its way to a ledger that has been put back. The ledger must neither go on nor stop, and must stop once it sees the true marks.
Each story has a control: the same marks, claiming the first key, are forgeries, and the ledger goes on. With the objection taken out, the second story fails as *it goes on from old disks*.

## What a change of keys must still add

- Only marks can name a key. Votes, certificates, headers, fences, archived ends, checkpoints and the marks in a log (`Heard`) cannot. They use `has_signed`, whose callers are therefore the list of what is left.
- A replica makes its keyring from its own secret (`Keyring::of_first_key`). It will need the network's.
- An unproved claim cannot stop a group, so another witness that vouches still outweighs it, and a leader that is already serving goes on. For that, the operator's signed word on the new key must travel with the mark.
