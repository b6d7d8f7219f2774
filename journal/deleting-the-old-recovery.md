# Deleting the old recovery

## The problem

After an override, a group had lost the end of its log while the others kept what it had told them. The builder and the ledger guessed that log from
its side effects: they searched each other's blocks, vouched for lost votes, and ran lost parts again. A builder group could not tell a restart from old
disks either, so every restart began a smaller search. Known issues 1 to 5, 9 to 11 and 21 were holes in the guessing.

With archives, no group loses what another has heard. To a role, a recovery is a failover, and nothing is left to guess.

## What went

| source lines | before | after | of which read format 8 |
| --- | --- | --- | --- |
| `roles/builder/src` | 6,692 | 4,454 | 412 |
| `roles/ledger/src` | 4,200 | 3,055 | 193 |
| both | 10,892 | 7,509 | 605 |

Nine requests and ten answers are gone. Of the 26 commands, 15 are no longer written, four were replaced by plainer ones, and two are new.
Four rules of the normal path turned out to serve only the guessing:

| rule | what it cost |
| --- | --- |
| A void bundle failed only once a ledger had settled its link. | It could not expire or be cancelled while its ledgers were down. |
| A bundle failed only once a ledger had staged it. | Failures and cancellations waited for a ledger. Each ledger wrote every dropped id to its store. |
| A ledger kept certificates beyond its retention. | Up to a million parts for each builder group, in every checkpoint. |
| A builder kept each ended bundle until a later entry confirmed the end. | A second of bundles in every checkpoint. |

## Opening format 8

The new code applies an old log from its last checkpoint on. Ignoring the dead commands there is wrong in two ways:

- The dead rules changed what living commands do. A cancellation of a void bundle did nothing, and the bundle then landed. Without the rule, a replay would cancel it.
- Replicas have their checkpoints at different entries, and compare a running digest. It covers every byte written to the store, and every link and certificate.
  One different byte makes two replicas refuse to work together.

| option | verdict |
| --- | --- |
| Demand a checkpoint at the log's end. | A killed node has none. |
| Keep the old state machines, and switch after the replay. | Exact, but keeps the 1,180 lines of the two `state/recovery` folders, and their hooks. |
| Keep only the books that results depend on, until the first new leader logs `Upgrade`. | Chosen. |
| The same for overrides. | That is most of the old code. An override is rare and a checkpoint comes every 30 s, so such a log is refused, unchanged, with the steps to take. |

Also refused are a builder group that has not heard every ledger since a restart, and a ledger that still owes a lost part. Only the old release can end those doubts.
Three things stay for good, for old receipts and statuses: which links an override left unconfirmed, the latest expiry that it may have lost, and the certificates of restored parts.
Pruning is in no digest, so the ledger's kept certificates could simply be dropped.

## How the replay was checked

[A recorder](deleting-the-old-recovery-recorder.patch), applied to `28709b8`, drives the old state machines with random commands. It notes the digest after each, and the head before every 61st.
The new code replayed 1,000 logs of each role, 750,000 entries in all, upgrading at each head in turn. Three logs of each role are kept in `verify/model/tests/format_8`.

It found two mistakes in the first version, which had passed every test of the two crates:

- One `bool` was missing from the ledger's old head, so no ledger would have opened.
- Asked to certify an interrupted link for a ledger that was not in it, the old code signed nothing. The new code fell through, and called the link lost if it was pruned. The three kept logs do not reach this; the thousand did.

## The check of revisions

The search after a restart also compared revisions. Without that, a builder group on an old file that lacked a newer builder group failed a bundle which that group had landed.

| option | verdict |
| --- | --- |
| Fail nothing while a ledger shows a newer revision, as before. | A group that misses any change fails and expires nothing until the operator brings the file. That was known issue 11. |
| Take every newer file from the archives. | The operator's commands publish a change in a chosen order, which this would upset. |
| Take it only if it adds a builder group. | Chosen: nothing else moves a bundle's home. Both kinds of story pass. |

A new leader holds its answers back until it has the file, or has asked 20 times, since one lying archive must not stop it.
Two stories with delays and random loss passed even without that wait. The one that is kept drops exactly the file.
