# The checks that changed with the archives

## The problem

Archives replaced the old recovery, and over 200 tests changed with it. A replaced test must be as strict as the old one.
So an independent check, by a model that wrote none of the change, read the changes to tests and checkers from `28709b8` to `09480f9`.
It also read the new code for ways to lose data, and told a story for each suspicion. Its own fixes have had no second reader.
Of `checks/independent` it read only the promises and their general checks, and not the trials.

## Checks that had become weaker, and are restored

| check | what had gone | result with it back |
| --- | --- | --- |
| The archive's storm | After 2 of 2,500 seeds failed, the archive was changed, and each history was also given its own replica number. | With one number again, 4 of 2,500 still failed: bugs 4 and 5 below. Both forms now run. |
| `Story::status` and `tally` | Any outcome could turn into `lost`, a bundle's too. | Passes. |
| `a_committed_bundle_lands_though_all_its_ledgers_deny_it…` | Certificates got through during the lies, so the link was no longer open at the restart. | Passes. |
| `two_histories::stop` | It took any stop, and not only one for two histories. | Passes. |
| `a_void_bundle_stays_failed_after_an_override…` | It took any reason for the failure. | Passes. |

## Bugs that were found

Each was shown by a run before anything was changed.

| | bug | fix |
| --- | --- | --- |
| 1 | An archived single was applied unprotected, and a client saw it only in a block. The recovery said that nothing was lost, and left it to run again. | Notes of reads reach the recovery. With one beyond the log, a pending single that is not listed makes the list incomplete. |
| 2 | A ledger went on from old disks until a lost single's second of expiry was closed. The recovery said that nothing was lost. | The single is listed and reads as `in_doubt`. The list is incomplete. |
| 3 | An upgrade refused one group after the others had gone to format 9. Neither release could then run the network. | `host` and `up` check all their replicas before they start any. `host --no-start` only checks. |
| 4 | An archive repaired a frame from a replica of another history, and called itself healthy. | It checks its checkpoints' signatures after each repair and each scrub. A replica that has restarted is no longer a source. |
| 5 | One damaged archive kept both intact ones from starting, since they asked it for a hash in its hole. | If the two longest logs agree, the checkpoint of either settles the third. |
| 6 | If every gateway that heard a ledger unprotected is put back, the list is called complete. | Open, as an expected failure. The command says so. |
| 7 | A builder group is put back with all archives and decides a link again. If the ledger that knows better stays down for 128 leads, nothing ever stops, and the bundle stays split. | Open, as an expected failure. The old recovery held such a link. |

Options that were not taken:

- For 1, the gateway could decode each block that it passes on, and so list the single. It cannot tell old blocks from new
  ones, so a reader of the whole chain would fill its notes during an outage.
- For 6, every restart of a gateway could make the list incomplete. Then each override after a power cut would need consent.
- For 7, a higher limit on remembered leads only moves the case.

The fixes have limits. That of 3 sees one host, so where groups are on different hosts the operator must check each before starting any.
That of 4 covers the live state, since no signature covers history.

## Directories of format 8 that are refused

Each is left unchanged, with the steps to take in the previous release.

| case | can the previous release always end it? |
| --- | --- |
| An override had not ended by the last checkpoint. | Yes, if every group can be started. |
| A builder group holds a bundle that its ledgers may have pruned before an override. | Yes, in ten minutes. |
| A builder group has restarted, and has not heard some ledger since. | Only if that ledger can be started. |
| A ledger owes a part that an override has lost. | Only if the part can still succeed. If its seat is sold, that network cannot be upgraded. |
| The operator's folder records an unfinished override. | With `admin finish`, unless the survivor is silent. |

## Changes that were accepted

[Telling the stories again](retold-stories.md) lists the simulator's stories. These are the others.

| where | change | why it stands |
| --- | --- | --- |
| audit | Five tests of allowances for `overridden` and for restored parts are deleted. | The allowances are gone, and `losses.rs` demands that such histories fail. |
| seeds | Two expected failures became lines of `failed-seeds.txt`. No seed must reach `LostLink`. | Stories cover each tenth of a slot. The whole record is now audited after a disaster. |
| seeds | The operator no longer vouches after an override, and the survivor is no longer spared faults. | Stricter. |
| seeds | A timed bundle is excused while most archives of one of its groups are unhealthy. | Bundles wait for archives by design. Singles get no excuse. |
| seeds | In a closed network a timed bundle grants, where it used to create. | Seed 218 had one wait behind a grant to everyone. The bound is unchanged. |
| seeds | `pruned` shows that a wrong wallet's bundle has ended. Unarchived states are compared only within a generation. | Early pruning has its own check. A recovery may give up an unarchived tail. |
| planted bugs | `vote_on_old_disk_forward_only` puts the archives back too. | They would hide the bug. |
| replica | Tests of overrides run with archives that are dead until the recovery. | Same faults and assertions. |
| replica | A mark that the recovered log lacks now stops the group. A store of another history is refused at once. | Stricter. The old test of marks runs after they are called forged. |
| model, fuzz | Terms jump in place of the epoch. Archives take part. `format-8.bin` has its own test. | Same scopes and rules. |
| ledger | Tests of `Vouch`, of unreleased links and of pages are deleted. | Their code is gone. |
| builder | Four tests of clearing became two, and one of an interrupted link tests an open one. | Same faults, and no slowdown is allowed. Old logs are replayed in `format_8`. |
| gateway | A list is incomplete where a gateway has restarted. | The same singles must be listed. |
| operations | Three refusals of an override on a lagging replica became overrides that lose nothing. | One test keeps the refusal for a single that the archives lack. |
| operations | Tests of taking an override back moved to `overrides.rs`. One is deleted. | No revocation is undone any more. The others keep their faults. |
| operations | Tests that destroy two of three hosts have the archives on other hosts. | See the first cost below. |
| operations | A fleet has 14 hosts for 11. An issuer is `0x22…` for `0x11…`. | There are three more nodes, and `init` refuses the placeholder. |
| operations | One test lets the archives choose between two histories. One keeps a new file from the archives too. One also overrides the other two groups. | Same faults, and nothing may be lost. |
| stories | Six stories restore, where they overrode, from archives that were refilled by one. | That override is now refused. They still demand that nothing is lost. |
| archive | A checkpoint that lacks history no longer replaces the log. | The old test demanded a loss. |
| seeds | A lying archive drops a network file, and does not alter it. The founders of an added ledger are counted rightly. | Simulated nodes check no seal. The second was a mistake of the check. |
| planted bugs | A story catches `ignore-lost-disks`. | Archives hid it in all 96 disasters. |
| trials | Overrides run without consent, and seven checks of restored parts gave way to the general ones. `in_doubt` may begin earlier by a group's outages. | By their author's list. The last is a correction of a new check. |

## Changed after a failure, and left so

| check | change |
| --- | --- |
| `an_override_revives_a_group_that_has_lost_its_majority` | Its three overrides run at once. One after another on an overloaded machine, they outlasted the load's lifetime of 10 s. |
| `an_override_can_be_killed_at_any_time…` | The last command may say that no override is needed, and the three voters may come later. |
| The audit after a disaster | It ignores a ledger's denials for 500 ms after a false `admin vouch`. That record was not audited at all before. |

## What the product no longer does

These tests could not stay as strict, since the design has a price.

- With an archive on each of three hosts, the loss of two hosts takes a restore. An override used to do.
- A thief's void followed by an override now splits the bundle. That half of a story is an expected failure.
- A good transaction can be refused as expired while most gateways and most archives have clocks that are ahead. The seeds excuse it.
- If a host restarts while another is awaited, bundles wait until the operator vouches for the archives.
  `a_restart_while_a_new_machine_is_awaited_stops_no_group` now does that, and so is weaker than it was.
- A recovery waits 2 s for silent witnesses, so two stories wait longer.

## What the checks still take on trust

- The seeds believe a recovery that calls its list incomplete, and the time that a restore gives for its cut. Only stories
  and the tests of the cut would catch a product that gave up too much.
- Their operator empties a replica whenever a refusal asks for that, and does not check that it was needed.
- No seed reaches a lost link of format 8. The specimens and the replayed logs do.
