# An independent check of the fixes

[`checks/independent`](../../checks/independent/README.md) now holds [the list of promises](../../checks/independent/PROMISES.md), and seven more trials for the
faults behind the bugs of `bc5612f`. Every node is its own process, under load. Four more came [later](#the-second-check). To repeat it, in about twenty minutes:

    cargo build --release -p superbuilder
    checks/independent/run target/release/superbuilder --seed 70126

An even seed runs two builder groups, and an odd one a single group. Run both, and one with `--replicas 5`.

## The new trials find the old bugs

Each was run once on `bc5612f`, with seed 1.

| trial | what it showed there |
| --- | --- |
| `overrides` | Applied bundles became failed or pending, and some were absent from one of their ledgers. |
| `backups` | A ledger stayed down although its true disks were put back. |
| `replacements` | A ledger never had a leader again, with every disk intact. |
| `homes` | Applied bundles became unknown, and failed ones landed. |
| `fsyncs` | Two ledgers and the builder group stopped for good. |
| `answers` | 14 of 24 users who followed the advice of `superbuilder send` paid twice. The SDK was already the mended one. |

`outages` was not run there. At 400 bundles a second it is far too light to show the refusals after an outage; `scenarios/builder-outage.toml` does that.

## Results

All ran on 32 cores that other work shared, at load averages of 70 to 340.

| build | what ran | safety |
| --- | --- | --- |
| `4663efd` | all fourteen trials, seed 70126: 11 minutes, five at a time | kept in all |
| `13ee6db` | `limits` and `clocks` (70126), `backups` (1), `fsyncs`, `homes`, `outages` and `answers` (5); with five replicas `storm` (70126), `overrides` and `replacements` (5) | kept in all |
| `13ee6db` | `disks` (1) | **`recovers` is broken**: the first item below |

Neither build lost a bundle, split one, forked or changed a status. After an override, what only the lost replicas knew is not judged.

## Promises that are still broken

| promise | what happens | shown by |
| --- | --- | --- |
| B5, T1, F2 | Ledgers and gateways restart on intact disks while the only builder group is down. No ledger serves until that group does, or an operator vouches. It is the cost of waiting for a witness. | `--seed 1 --only disks` |
| T3, T6 | What was saved while all clocks were 400 s behind is pending up to 244 s after its expiry. | `--seed 70126 --only clocks` (`expired_within_30_s`), on `4663efd` and in three earlier runs; not in the one on `13ee6db` |
| A8 | An overridden builder group does not serve its own certificate of its last link, even if it lost nothing. The ledgers serve theirs. | `--seed 1 --only overrides` (`proofs_are_served`), on `b2b1f7f`. One certificate in ten is asked for, so not every run shows it |

**The waits are not settled.** Singles or swaps took too long in about half of these runs: up to 17 s and 27 s at a load average over 300. Those that were looked at came
at the same moments in separate networks, or while the checker itself was late. In `limits`, 21 swaps took up to 2.7 s with no fault, and that was not traced.
In `outages`, one single got *outcome unknown* at such a load. The other runs met every bound, `storm` with five replicas among them. Only a quiet machine can decide B5 and T2.

## Found on the way, and since fixed

- Just after an override, a bundle that had been reported applied read as status 0. Recovered bundles had no receipts, and the survivor served a certificate that called settled parts open.
- A machine that was restored with its old network file kept its two intact peers down until `finish`, and advised an override on the old disk. For a builder group, every ledger waited too.
- `sb_simulate` said that an expired bundle would succeed.

## Errors of the check itself

- `storm` and `replacements` did not run `finish` again when a command had said that a node was down and needed it. `storm` then read the network from a gateway that had missed a builder group, and `replacements` found `status` discontent. Both now do as they are told, and only then.
- `limits` left the signatures out of a bundle's weight, and so took some heavy bundles for ordinary ones. That is [most likely](../bugs/45-heavy-crowded-out-ordinary.md) why two refusals seemed to break T5.
- `unknown_only_if_missed` allowed 2007 only for ids of a new builder group. Its share also moves ids from one old group to another, and until it is confirmed neither answers for them.
  `storm` met one such id, of a bundle that had been refused. That answer is now allowed for just those ids, and only while the group is being added.
  A second reader judged this an honest correction, by reading. It mirrors `Context::is_home`: while a group is only announced, an id is at home only where it is so with and without it. Rule 11 and A13 demand
  an error there and never *unknown*, and the change excuses nothing but 2007, on reads and cancellations. It also excused an id that was acknowledged
  before the addition, whose home must never change, and `homes_stay` sees only moves to the new group. That is mended, and was tried on made-up records, not in a trial. It is still a little wider than needed in two ways.
  Its window is the whole command and the 8 s of notice after it, since the record does not say when the group was confirmed. And it compares homes in the final network, so for an id whose expiry lies
  in a still later group's share it can name the wrong addition. Wider than either is an older allowance: 2007 for a new group's own ids has no end.
  These allowances now end once that gateway says that it and the builder groups have the revision. A second reader judged that stricter, by reading, and so the narrower `held`.
  `subscribers_hear` now also excuses a closed connection, which the client sees as the end of its subscription.
- `replacements` took a new replica for a revoked one whose ports it had been given.
- `overrides` believed an acknowledgement that a second override had lost, if the first had lost the same bundle.
- The last statuses are fetched for 30 s. Once, at a load average near 300, that was too short, and `saved` reported ids with no status. The limit is unchanged.

## The second check

It ran on 32 cores that other work shared, at load averages that were mostly 100 to 300. **No run lost a bundle, split one, forked or changed a status.**
After an override, what only the lost replicas knew is still not judged.

### What was missed

| promise | run | cause |
| --- | --- | --- |
| B5, T1, F2 | `disks`, seed 134069 | The known issue of ledgers that restart with every gateway while the only builder group is down. They waited 67 s. |
| T3, T6 | `clocks`, all three runs | The known issue of what has expired and stays pending: up to 330 s. |
| F15 | `commands`, on `101e9c2` | A refused `add-ledger` or `add-builder-group` left a key file behind. [Fixed](../bugs/45-operators-small-ones.md), and the trial passes on `bba8901`. |
| B5, T2, A12 | 33 of the 50 trials on `101e9c2` missed some bound of time, the rows above included | See below. |

**The waits are still not settled.** Singles and swaps took up to 9 s. In 19 records, each late one was set beside the checker's own wake-ups, which wait for no node.
In every case the checker had been at least 0.25 s late in the same seconds, and several misses came at one moment in separate networks. So in those the machine was starved whenever a bound was missed.
The eight later trials at a load under 100 had no late single or swap. That is not a whole run on a quiet machine. `cut_off_gateway_lets_go` was missed in every run of `limits`; the calls that were looked at took 0.25 to 0.6 s where 0.25 s is allowed.
With five replicas, `limits` had one ordinary single refused as overloaded, and `clocks` had six waits of a little over 2 s. Those three were not traced further.

### What ran

| build | seed | trials |
| --- | --- | --- |
| `101e9c2` | 150894 | the first fourteen, with the checks as they were before |
| `101e9c2` | 134069 | all eighteen |
| `101e9c2` | 150076, five replicas | all but `commands`; `strangers` again after the error below |
| `bba8901` | 163208 | `replacements`, `hosts` (one single took 2.15 s), `commands` |
| `ed2d4ae` | 171442 | `storm` and `overrides`, which met every bound at a load under 100; `limits` |
| `d530855` | 185121 | `overrides`, which met every bound at a load of 29 to 50 |
| `845c190` | 190377 | `storm`, `backups`, `strangers` and `commands`, which met every bound at a load of 28 to 68 |

Those after `101e9c2` were debug builds.

### Checks that were added

The trials `strangers`, `commands`, `divergence` and `rush` cover B9, F4, F5, F10, F15, F16, S3 and the rest of S6. `answers` now covers A18, A20 and the examples.
Every trial now checks that only success has a receipt (A7), and that subscribers hear (A10). Each new check catches a planted lie.

- 2007 is now excused only for an id that a new share moves, until that gateway has shown that it and every builder group have the revision. Arrays and subscriptions are judged too.
  That closes all three allowances that the list above calls too wide.
- `held` is no longer excused for one transfer of money that the open parts leave covered (A19). The old check missed that lie.

B10, T7, T8, S4, S5 and S9 still have no check here. They need a quiet machine, a program that lies or panics, or a processor that is overloaded on purpose.

### Errors of the check itself

- A node's monitor page had 2 s to answer, counted in the checker's own busy loop, which was up to 2.8 s late. That gave *not ready* for ledgers that sealed a block in every slot (`backups`),
  and no value for a metric (`backups`, `replacements`, `limits`). The same limit is now counted on a thread, and none of these came again. The knocks of `strangers` had the same fault, and the same cure.
- The first form of the new check of `held` called four honest failures false in `limits`. The state was over its cap, and open parts decided whether the payee had an account. It now allows that.
- In `homes`, the planted lie changed nothing if none of a few late ids drew the new group. It now always moves one.
- On a starved machine many of the SDK's clients in `answers` give up before they send, which tests nothing. In one run 124 clients ended with no effect, where 10 to 30 is usual.

An independent reader compared three changed checks with what they replaced.

- The monitor page's limit was a little kinder: its 2 s applied to the connection and to each read. They now apply to all of them together again.
- `subscribers_hear` now runs in every trial, and tells subscriptions apart by connection. It also excuses one whose connection closed, as the promise does. `outages` and `fsyncs` did not excuse that before.
- The simulator rightly no longer counts a removed replica as healthy. It still counted it as a member, which is [since mended](five-seeds.md#two-checks-that-were-too-kind).

## The third check

All eighteen trials ran at `6ca8e89`, after the last change to the nodes: seed 125306, three replicas, at a load average of 9 to 18 on 32 cores. Misses first:

- **`overrides` broke `recovers`**: [`grow` stalled](../bugs/grow-stalls-after-an-override.md).
- `clocks` broke `expired_within_30_s`, as before.

Every other check of safety and of time held, and the other sixteen trials passed. An odd seed and five replicas were not run on this build.

On the same build 5,850 fresh seeds of the simulator ran, from 950000000 on, in 21 mixes of bad disks, disasters, overrides, changes of members, wrong clocks and liars. **Five failed.**
They have [since been traced](five-seeds.md), and are in `crates/verify/sim/tests/failed-seeds.txt` with their options.

- **951500264**, with a lying gateway, a retention of 4 s and a builder group's override. The audit never got the blocks of one ledger, and reports applied bundles that are in no block. No fault touched that
  ledger's disks.
- **951800103**, with a builder group that lies through its own override. Links stayed open on one ledger.
- **950900175, 951000083 and 951100022**, of 1,250 with `--wrong-clocks`. One single was late, and two good transactions were refused as expired.

## The fourth check

It ran on 32 cores that other work shared. The load average was 17 to 60 for the first seven trials, and 65 to 295 after that.
**No new bug was found. Apart from `losses`, no run lost a bundle, split one, forked or changed a status.** After an override, what only the lost replicas knew is still not judged.

### What was missed

| promise | run | cause |
| --- | --- | --- |
| **B1, B2**, A7 | `losses`, seed 844, on `f08b61b` | What is left of the known issue of a ledger that is overridden on a replica which is behind. 484 parts were restored, but **47 buyers paid and have no ticket**, and read status 200. Their parts fail as `not_found`, as when the single that created the event is lost. The trial allows that, and passes. Two of them were asked for a receipt, and got 2005 and 2002. |
| B5, T1, F2 | `disks`, seed 327443 | The known issue of ledgers that restart with every gateway while the only builder group is down. They waited 67 s. The 163 late singles are the end of that wait: the checker was on time. |
| T3, T6 | `clocks`, seed 327443 | The known issue of what has expired and stays pending: one bundle, 145 s after its expiry. |
| T7 | `full_size.py` | The p99 was 2.07 s without faults and 2.14 s with them, at a load of up to 208. **Not decided:** the checker was only 0.06 s late, but it does little, and the nodes check some signatures at a low priority. |
| B5, T2 | twelve other runs | Singles took up to 4.7 s and swaps up to 5.2 s, all at a load over 70. See below. |

The report now prints, beside each second with a late answer, how late the checker itself woke. In those twelve runs it was always at least 0.35 s late, and up to 3.8 s.
The weakest case is `mixes` with seed 4: five singles of one ledger took up to 2.09 s, with the checker 0.35 s late. That ledger had sealed their block in time and had no election, but a gateway could not reach its leader
for a moment. All ways to a group pass one proxy process, which may have been starved. That is not proven. Apart from the two known issues, no trial missed a bound at a load under 60.

### What ran

| build | seed | trials |
| --- | --- | --- |
| `3a80c9f` | 327443 | the first eighteen |
| `3a80c9f` | 299406, five replicas | `overrides`, `disks`, `hosts`, `changes`, `backups`, `replacements`, `fsyncs` |
| `3a80c9f` | 1 to 7; 102 and 103 with five replicas | `mixes`. Seeds 1 and 2 ran before it added a builder group |
| `3a80c9f` | 1 to 4; 2 and 3; 1 | `liars`; `panics` (a debug build); `framing` (40 s) |
| `3a80c9f` | | `full_size.py`, twice. The first run's probes had the wrong issuer, and nothing was judged |
| `99f0911`, debug | 811; 812 | `overrides`; `mixes`. Both met every bound |
| `92ec41b`, debug | 821; 822; 823 | `overrides`; `mixes`; `liars`. All met every bound |
| `fdb465e`, debug | 831; 833 and 834; 835 | `backups`; `mixes`; `storm`. All met every bound |
| `f08b61b`, debug | 841; 842 and 843; 844 | `overrides` and `mixes`, which met every bound; `losses` |

### Checks that were added

Each catches a planted lie in its record. None was tried on a build with a deliberate bug.

- `mixes` puts lost disks, overrides, changes of members and wrong clocks together, on two groups at once (F1, F3, F5, F12, F13).
- `liars` (S4) had a ledger or a gateway tell 4,300 to 7,900 lies in each spell. It signs none, and no builder group lies.
- `panics` (S5) had over 500 transactions fail as `rule_broken` in each run, and no node stopped.
- `framing` (S9) had the leader check 120,337 sends in the victim's name. In 64 calls the heavy account was refused and the victim's twin was not, and the victim was not singled out.
- `full_size.py` (B10, T7): 8,037 transactions landed in a second, 1,626 of them bundles, while ten leaders were killed. Every bundle was whole and landed once, and no probe was lost or refused. It does not replay the state.

T8 still has no check. It is about other machines.

### Errors of the check itself

The first two made a check kinder, and the third could. A second reader has since found them sound.

- `backups` broke `unknown_only_if_missed` with five replicas. Eight subscribers heard `unknown_home` in the second after an override of their builder group, and then `overridden`.
  The documents say so, and `overrides` has always allowed it. `backups` now does too, until a second after the survivor is ready.
- `liars` broke `only_what_was_signed` with seed 4. The lying gateway had changed a signature's `v` from 28 to 1, which the protocol calls the same signature. That is now allowed, for what went through a lying gateway.
- `stops_after_a_loss` took a block's times as true ones. It now corrects them for wrong clocks, as the other checks do. `disks` and `backups` have none, so for them nothing changes.
- `answers` first failed to start, since the check had been copied out of the repository. It passed from its own folder.

`losses` came with the fix that it tests, so it is not independent. Its change to `receipts` was read here: it allows more only where a fault has `loses_parts`, which no other trial sets.
Three of its four checks have no planted lie, and it judges no wait.

In `liars` alone, `honest_failure` excuses the reason of a failure that blames the liar, as security.md does.

## The fifth check

After the fixes for overrides, backups and faulty leaders, and the attempts to break them. Release builds, on a machine that also ran other tests. No run was repeated.

| build | run | result |
| --- | --- | --- |
| `c2776b8`, one small fix before the next | `--seed 160252`, all 23 trials | 22 met every bound. `clocks` broke `expired_within_30_s` 14 times, which is known issue 20 |
| `0ba0e46` | `--seed 161403 --replicas 5 --trials storm disks overrides backups mixes` | 4 met every bound. `disks` broke `recovers`, `isolation` and `a_block_every_slot` |

- In `disks`, every other node restarted while the only builder group was down, and the ledgers waited for it for over a minute. That is known issue 10.
- **`losses` passes though 26 parts of bundles were still missing at its end**, beside 499 that were restored. It allows what known issue 3 describes.

On `0ba0e46`, 2,925 fresh seeds from 980000000 ran in 21 modes of the simulator. Two failed. Both were traced later.

- `superbuilder sim --seed 980900021 --wrong-clocks --changes replace-machine,add-replicas,override,replace-in-outage --liar nobody`: bundles took three slots, over 30 s after the correction.
  The clocks had been 50 years ahead until 5.2 s. The other groups' times went back within 4 s, and that of `payments-0` only at 38.6 s. Meanwhile it had two failovers, and all its clocks stepped again.
  Its cuts were out of step with the slots until then. [Those steps were the cause](../bugs/small-corrections-kept-a-large-error.md). The seed fails at `3a80c9f` too.
- `superbuilder sim --seed 981500183 --stall-one-in 20 --hang-ups --changes replace-machine,override`: the audit says that `payments-1`, which lies, reached block 13 too soon.
  Its first sixteen cuts came one in a slot. [The audit was wrong](../kind-checks-made-strict.md).

## The sixth check

It ran on 8 to 12 cores of 32, while other work kept the rest busy. The load average was 16 to 305. **It found two new bugs, and one of them can split a bundle.**

### What was missed

| promise | run | cause |
| --- | --- | --- |
| A8, and through it **B1, B2, F13** | `panics`, seed 206978 | **New:** [after a restart of a builder group, an instalment took back an earlier one](../bugs/an-instalment-after-a-restart.md). The run had only the wrong certificate. A story then showed the split. |
| A13 | `fsyncs`, seed 318743, five replicas | **New:** after a power cut of the builder group, two subscribers heard `unknown_home` of bundles that were in doubt, and their outcomes 3 s later. A leader's answer for several ids has one word for a doubt and for another group's id. |
| **B1, B2**, A7 | every run of `losses` and `aftershocks` | The known issue of parts that need a lost single. 15 to 86 parts were still missing in the end, beside 406 to 1,963 that were restored. The trials allow that, now only where the record shows the lost single. |
| B5, T1, F2 | `disks`, seed 318743, five replicas | The known issue of ledgers that restart with every gateway while the only builder group is down. They waited for over a minute. |
| T3, T6 | `clocks`, seed 206978 | The known issue of what has expired and stays pending: two bundles, 134 s after their expiry. |
| B5, T2 | `hosts`, `overrides`, `homes`, `outages`, `strangers`, `liars`, `panics` and `framing` with seed 206978; `fsyncs` with 318743 | Singles took up to 2.48 s and swaps up to 3.08 s. In each of those seconds the checker itself woke 0.3 to 1.4 s late, at a load of 57 to 305. So the record shows starvation, and decides nothing. |
| S9 | `framing`, seed 206978 | Nobody was framed, but only 3 calls told the accounts apart, which is too few to judge. The load was 256 to 305. |

T7 and T8 are still undecided. They need an idle machine, and the machines that the README names. `full_size.py` was not run.

### What ran

| build | seed | trials |
| --- | --- | --- |
| `81a320e` | 206978 | the first twenty-three, with the checks as they were before. `panics` was a debug build |
| `81a320e` | 318743, five replicas | `disks`, `overrides`, `losses`, `backups`, `mixes`, `replacements`, `hosts`, `changes`, `fsyncs`, `aftershocks`, `pileups` |
| `81a320e` | 302 and 305; 301 and 304 | `aftershocks`; `pileups`, while they were written |
| `ab40b9a`, debug | 454270 | `pileups`, `aftershocks`, `losses`, `overrides`, `mixes`. All passed |
| `a5bc1d7`, debug | 560672 | eighteen trials, six at a time. Safety was kept in all |
| `0470c73`, debug | 640415 | `pileups`, `clocks`, `backups`, `storm`, `aftershocks`, `overrides`, `mixes`, `fsyncs` |
| `cffefb0`, debug, with the fix of the instalment | 747042 | `backups`, `storm`, `losses`, `panics`. Safety was kept in all |

The later builds missed these:

- On `0470c73`, `fsyncs` broke `unknown_only_if_missed` 25 times. It is the new bug of `unknown_home` again, which [has since been fixed](../bugs/a-doubt-called-an-unknown-home.md). `clocks` broke `expired_within_30_s` there and on `a5bc1d7`.
- On `a5bc1d7`, ten trials missed bounds of time, at a load of 93 to 320. Swaps took up to 7 s, and 25 s where a story then stopped their groups. `limits` missed `cut_off_gateway_lets_go`, `outages` had 34 sends end as *outcome unknown* or refused, and `clocks` missed `normal_within_30_s` by waits of 3 s.
  In the two records that were looked at, the ledgers were sealing 400 to 500 ms into their slots, and several networks were late at one moment. The rest were not traced. **A run on a quiet machine is still owed to these builds.**
- On `cffefb0`, one single of `panics` took 2.00 s, and one wait in `storm` 2.11 s. The checker was at least 0.46 s late in those seconds.

### Checks that were added

Each new check catches a planted lie. None was tried on a build with a deliberate bug.

- `pileups` overrides a builder group with one ledger, and with all groups, while a link is open. It overrides in killed changes, restores backups across a step of the clocks, and cancels old bundles after a step back. It found nothing.
  Its story of a restart after an instalment, and then an override on a backup, **does not reproduce the split above**: twelve tries on `81a320e` ended whole, of which the last four were shown to have had an instalment. The likely reason is that under this load most links have a chain, and then the group sends no instalment.
- `aftershocks` strikes again while an overridden ledger gets its parts back. It found nothing that the documents forbid.
- `losses` no longer takes a node's word that a part fails. A lost part must be back before the ledger takes anything new, unless the clients' record has a lost single that gave enough of what it lacks, or another such part would.
  A missing part must have failed at the end of every own section since. The statuses of bundles are now judged there too.
- `too_busy` is believed only with a cause for a false doubt, and with over ten open parts or enough singles to use up a cut's steps. No run had a `too_busy`, so that it accepts a true one is untested.

### A second reading of `losses`

- `receipts_are_answered` was sound, but kind in two ways. A call with no answer passed, and so did any error but 2002 and 2003. And a bundle that lacks a part was asked about only if it was among the one in forty. Now all of them are, and only a receipt or 2005 passes.
- The planted lies were honest. But the one for `whole_if_it_can_be` dropped a part that no node had named, so it never tested the other half of that check. One that is named is now dropped too.
- `parts_were_restored` counted by ledger, so one of two overrides of a ledger could restore nothing. It now counts by override. `no_reverts`, `once` and `receipts` had no lie in this trial, and now have.

### Errors of the new checks

- `late_only_for_what_was_lost` twice called honest parts late. It took singles that the survivor had waiting for new work. And it judged a part after a lost single had been sent again, in the very block that then took the part. Both are mended, and the saved records pass.
  The first showed a small thing: in the cut in which the last lost parts have their first turn, one that has failed is not tried again before the waiting singles.
- `pileups` repeated an override that had succeeded, and counted the refusal. In another run a frozen ledger woke early, because the shell that had started the run ended, so bundles landed before they were cancelled.

### A second reading of the sixth check's changes

| check | finding |
| --- | --- |
| `late_only_for_what_was_lost` | **The first alarm was true.** The parts would have succeeded, and saved singles ran before them. [The ledger has since been fixed](../bugs/a-ledgers-lost-parts.md), but the loosened check would have missed that bug's return: it did not catch an old single that was planted ahead of the restored parts. The second alarm came only from the first loosening. Both are undone, so any single is new work, and that lie is now one of the check's. |
| `whole_if_it_can_be` | Stricter, but it no longer tried the part on the ledger's very last state. It does again. |
| `unknown_only_if_missed` | It excused `unknown_home` in arrays and on subscriptions during an override. A doubt now has its own error there, so the excuse is gone. |
| `too_busy` | Stricter. It lost its test for a single, but `was_held` has the same one. That it accepts a true `too_busy` is still untested. |
| `receipts_are_answered`, `whole_bundles_have_receipts`, `parts_were_restored`, `only_what_was_lost_is_restored` | Each is at least as strict as the one that it replaces. |
| `pileups`, `aftershocks` | They weaken nothing. `aftershocks` is judged like `losses`, so not by the first table. |
| `killed_commands.py` | It would have passed with no bundle applied, and now demands one. It lets a command that has succeeded leave its group one voter short, since another may be under way; `finish` must then leave none short. This change was not run. |

The mended checks ran on a debug build of `91ff222`, at a load of 140 to 221: `losses` (seed 206978), `aftershocks` and `fsyncs` (318743, five replicas), `overrides` (454270), and `fsyncs`, `backups` and `pileups` (640415).
Safety was kept in all, and every planted lie was caught. In the second `fsyncs`, two singles took up to 2.26 s while the checker was 0.84 s late.

## The seventh check

On a release build of `bbc6b44`, then the last change to the nodes: `checks/independent/run BINARY --seed 190902 --at-once 5`. Twenty of the 25 trials passed.

- **`storm` broke `only_what_was_signed` ten times, by an error of the check.** The trial ended while one call of its flood was unanswered, and that call was left out of the record, so its ten bundles seemed never to have been sent.
  Such a call is now recorded as unanswered. A second reading confirmed that from the record. By reading, `Clients.send` and `send_in_order` had the same gap, which has since been closed.
- **The first five trials missed time bounds**: `storm`, `limits`, `disks`, `clocks` and `wallets`. Builds and other tests ran beside them, at a load average of up to 254, and the checker itself was 1 to 2 s late. So they decide nothing about time.
  `clocks` also missed `expired_within_30_s`, which is known issue 20.

Those five were run again with seed 190902, at a load average of 9 to 45. Four passed, and `clocks` met known issue 20.
With five replicas and seed 192404, `disks`, `overrides`, `losses`, `panics` and `fsyncs` all passed.

The same build ran 2,925 fresh seeds from 995000000, in 21 modes. **Five failed.** Each was traced and given an expected failure. The bugs of 996800081, 996000041 and 996100015 have since been fixed.

| seed | what | known issue |
| --- | --- | --- |
| 996800081 | [A lying builder's false commit outlives its override](../bugs/a-false-commit-outlives-an-override.md) | 7 |
| 995000063 | [An overridden ledger waits for a part that its policy denies](../bugs/a-ledgers-lost-parts.md#a-ledger-that-has-voted-against-its-own-policy), a cost of the check on restored parts | 9 |
| 996000041, 996100015 | [A single can neither land nor fail](../bugs/a-single-between-two-times.md), a cost of the fix for ledgers that were founded behind | 18 |
| 996000026 | [Clocks that were far ahead keep a new builder group out](../bugs/07-second-home.md) | 18 |

## The eighth check, and the testers

Independent testers each took the core, the clients or the operator's tools, on real processes, and others then attacked each round of fixes. Their finds are the entries in this journal that name a tester.
Nearly every round found something, often in the last round's fixes, and three fixes were undone for it. So **the search was not exhausted**, above all for overrides, restores and pruning in combination.

Before those fixes, seed 210601 ran the 25 trials at a load average of up to 600: 13 passed, 10 were late, `disks` met known issue 10, and `mixes` showed [a new bug](../bugs/refused-and-then-overridden.md).
The runs below came after them, side by side on one machine of 32 cores, at a load average of 55 to 180. `ff00d039` lacks only later changes to the operator's commands, and [one to expiry](../bugs/a-second-that-was-two.md).

| build | what ran | result |
| --- | --- | --- |
| `ff00d039` | 24 trials, seed 220601 | 22 passed. **`disks` met known issue 10, and `clocks` issue 20.** |
| `c3944680` | `panics`, seed 220601; `commands`, `backups` and `changes`, seed 220603 | All passed. |
| `c3944680` | `overrides`, `losses` and `replacements` with five replicas, seed 220602 | All passed. |
| `ff00d039` | 17 scenarios, once each | No violation, and nothing lost. Eleven met their bounds, `soak` among them. **Six missed**, as below. |
| `ff00d039` | 20,004 fresh seeds from 1200000000 and 1210000000, in all 21 modes | **Six failed**, [all after overrides](last-seeds.md). |

| scenario | what it missed |
| --- | --- |
| `tidewell` | Bundles' p99 was 1,123 ms, and that of their acknowledgements 108 ms. [Alone on a machine](what-the-fixes-cost.md#at-format-8) it met its bounds three times of three. |
| `builder-outage` | 7,122 bundles were refused, and three ledgers had gaps of 1.6 s. |
| `builder-skew` | One bundle took 2,045 ms. |
| `empty-key-one-outage` | 98 healthy bundles were refused. |
| `attacks`, `more-attacks` | Bundles' p99 was 3.9 and 3.7 s. 17,549 and 10,164 bundles and over 2,000 singles each were refused, and some waits and receipts failed. |

The machine was overloaded, but that this caused those misses is not proved. `growth` needs more disk than it had.
