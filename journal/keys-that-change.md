# Keys that change

## The problem

A network whose key was stolen had no remedy. A group's key was its name for good, a restore kept it, and a restore also kept the key that seals
network files. [An earlier step](one-place-for-keys.md) had put all checks behind one `Keyring`, but nothing could add a key to it.

Now `admin change-key GROUP` and `admin change-key authority` run under load, with a host down, and can be killed at any step.

## A group's key

A change is three revisions of the network file: announced, used, retired. The file already has an order, a seal, a place in every log, and a command that
finishes what was interrupted, so there is no new kind of entry, message or head.

| question | chosen | rejected, and why |
| --- | --- | --- |
| When does the group switch? | At the entry that commits the second revision. Every replica and every replay then signs the same bytes. | A `UseKey` entry, which the design had: the revision already is such an entry. A slot or height that the operator picks in advance: a stopped group or a wrong clock passes it before the log knows of it. |
| How does a signature name its key? | It does not. A verifier tries the keys from the newest down, and passes over a retired one without any arithmetic if the place is beyond it. That costs a second check only between the first two steps, and for old receipts. | A field beside each signature: headers, receipts, votes, ends and manifests would all change their form. The three spare bits of an Ed25519 signature: other people's libraries would refuse it. |
| What bounds a retired key's votes? | The number of the builder group's link, which every ledger compares with its own block. A round counts as its link. | The height, which no peer can check. The slot, which the design had: a group's time can go back, so the last slot is not the greatest, and a true vote would be refused for good. |
| Who works out the bounds? | The operator's command, from the status of a leader that has committed the second revision. Everything in it only rises, so a later reading is merely a little generous. | Recording them in the replicated state: exact, but a field in three heads for a difference of a few blocks. |
| What does a replica do that lacks the secret? | It stands still as if paused, with its admin port open, and `admin finish` mends it. | Exiting: the operator could then never reach it. Following the log without applying it: it could be elected, or ship ends to the archives under the old key. |
| Where are the later keys? | In `Network`, so that every check has them, but only in its text form. The binary form is as it was, and a logged revision reads them from its file. The API shows them beside the network. | A second argument through every role. A field in the API's `network`: programs for 0.3.0 refuse it, and would have lost every call and not only receipts. |

Five things were missing from the design.

- **A bound on height does not stop new forgeries.** A thief can put a payment that was signed today into a forged block of height 5. So a retired key also has the latest expiry that any bundle
  could have had, and receipts are held to that. A shop is then safe one lifetime after the change.
- **An archive would have forgotten its fence.** It learns files from its peers, but restarts on its host's. By that older file, a fence and checkpoints under the new key are forgeries, and it drops them.
  It now notes the file on its disk whenever a key changes. `an_archive_remembers_a_key_that_its_own_file_lacks` fails without that.
- **A mark that is read back from a log names no key.** A group that was put back to before the change would have called it forged, and gone on from old disks. A mark now names the newest
  key that its holder knows, which means "judge this only once you have that revision".
- **An unknown key only objects, and stops nothing.** So groups that were put back together vouched for each other, and took the archives' reports for lies. A replica now asks whoever shows it
  such a signature for the network file, and takes one that is sealed and has the key. It then stands still, or judges the evidence and stops.
  Our first try left the gateways out, and a story then read an old balance through one. They now keep their file to show it, and a leader drops a call whose marks it cannot judge.
- **A gateway that had missed the change stopped serving singles while the archives were down**, since it could not check the mark on the ledger's tail. A seed found that. It now keeps a tail under
  a key that it does not know yet. The connection shows that a replica has sent it, and every replica has the key anyway.

## The authority

A **charter** in the network file names a new authority and a new sealing key, and the old sealing key signs it. It has the same three steps.

- **Nodes take whom they trust from the sealed file**, and not from a request. So a stolen operator's certificate cannot install an authority. `authority.pem` never changes, and stays the name by which data directories and
  series of backups tell a restored network from the one before.
- **The operator's keys change in one step**, since the file says which of `charters/` are in use. Swapping three files in place would have had states that no command could tell apart.
- **No node restarts.** The design had a rolling restart, as etcd's operators do, but a group with one node down cannot spare another. Credentials are swapped in place, and at the last step every
  node hangs up on everyone, since a connection outlives the certificate that opened it.
- **A seal check must pass what old keys sealed in their time**, or a replica could not replay its log. So it follows the chain from the first key, and gives the same answer on every replica. A second rule, beside "ledgers are only added",
  says that a revision must have every step of the last one's charters. That is what shuts the old key out.
- **A node that misses the change is not healed over the network.** Whoever has the old authority's key can pose as it.

## No root key yet

The design has an offline root key that alone may sign charters, and orders files by their charters before their revisions. We left it out.

A stolen operator's certificate does not need it, since that cannot seal. Against a thief of the authority's key who has not acted yet, it adds nothing. And a thief who has acted can have had the groups log
anything: other members, a ledger, or a group's key whose secret only the thief has. The operator's file then contradicts the logs, whichever comes first in the order. A root that only kept the thief from writing a
charter would look like a remedy and not be one. The remedy is a restore. Only [a ledger of another party](ledgers-of-other-parties.md) has a root key, which keeps the *operator* from speaking for its owner.

## How it was checked

A debug build ran on three cores of a busy machine, with one client that sent a bundle after each outcome. Each key was changed three times, and no bundle failed.

| change | the command took | the slowest bundle took |
| --- | --- | --- |
| a ledger's key | 781 to 833 ms | 28 to 33 ms |
| the builder group's key | 783 to 998 ms | 30 to 43 ms |
| the authority | 903 to 1,224 ms | 63 to 234 ms |

`operations/keys.rs` and `operations/charters.rs` use real hosts, and `stories/changed_keys.rs` the simulator, where one seed in ten also changes a key. The simulator has no certificates, so no seed changes the authority.
We took out the bounds, the standing still, the archive's note, the learning of keys, the gateway's tolerance and the hanging up, one at a time, and a test failed each time. No test fails if a mark from a log names
no key, since the stories' witnesses also hold the whole mark.

## What is open

- After an urgent change, a shop refuses true receipts until it fetches the keys again. A planned change avoids that with `--only-announce`.
- A retired key can still forge the past, including a mark that stops its group. Refusing all its marks would also discard true evidence of an old loss.
- A follower that is cut off from the operator, far behind in applying, and helping its leader to ship could sign an end beyond the bound. No test has brought that about.
- While a group is being added, other nodes see another network than it does. A group that was put back may then refuse their file, and learns its keys only from the operator.
