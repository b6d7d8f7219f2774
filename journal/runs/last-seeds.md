# The last fresh seeds: four that failed, all after an override of a ledger

Found by: the simulator, on fresh seeds, at commit `ff00d039`.

No check of lost data or wrong answers failed in them. All belong to known issue 9, but its text did not foresee the first, nor how the others come to be late. It now does.
**Nothing was fixed, and no check was changed**, so all four still fail. Replay one with `superbuilder sim --verbose --log debug --seed N OPTIONS`. `--log trace` adds the messages.

| seed | options | what failed |
| --- | --- | --- |
| 1210201212 | `--disaster --liar nobody` | a ledger never served again |
| 1210400401, 1210400452 | `--changes replace-machine,add-replicas,override,replace-in-outage --faults wipe,roll-back,corrupt,unreadable,full-disk,power-loss,cut,pause` | a single took 2,008 ms, and 2,021 ms |
| 1200500055 | `--changes override,override,add-builder,override --liar nobody` | a single took 2,313 ms |

## 1210201212: the only disk left had yet to fetch its history

This is a new way into a known wait. A replica that starts empty fetches the state first, and then the history while it already runs.

| ms | what happened |
| --- | --- |
| 35,956 | Replicas 5 and 6 are added to `ticketing-0`. Both have the state by 36,402. |
| 36,874 | The disks of 0, 1, 2 and 6 are emptied. Replica 6 had been sent about 45 kB of history, and had all of it. Replica 5 had been sent 8 kB. |
| 37,390 | The others have copied replica 5. It logs *its history is whole*, since it does not wait for what all its peers lack. |
| 45,250 | The operator overrides the group on replica 6, as its status advises. |
| 45,738 | The builder group has searched links 35 to 29, and asks whether the ledger lacks two parts of link 19. It asks 482 times, until the run ends. |

Those parts had landed long before, in block 20. No disk was damaged, but a read of history that never came fails as damage does. The trace cuts the answers short: that they were *unavailable* is known by reading, and from the pause before each new question.
Issue 9 said that a ledger "waits for good if the survivor's disk is damaged in the status of an old part, unless a sound block shows that the part has landed". This is that wait, [for the same reason](../bugs/a-ledgers-lost-parts.md#a-survivor-with-damaged-statuses), but on a sound disk.
The log line misleads too: it says that the history is whole when the replica has given up on it. No fix was tried.

`a_ledger_serves_again_on_a_survivor_that_had_yet_to_fetch_its_history` is expected to fail. `a_ledger_serves_again_on_a_survivor_that_has_just_fetched_its_history` is the same story but for waiting until the history has come, and passes.

## 1210400401 and 1210400452: a short wait, and advice to wait for a second

Issue 9: "An overridden ledger serves nothing, not even singles, until every builder group has answered". No builder group was overridden in these two, so no lost links were read again.

| ms | 1210400401 | 1210400452 |
| --- | --- | --- |
| the ledger is overridden | 6,800 | 5,900 |
| the single is first sent | 7,012 | 6,005 |
| it is refused as overloaded, with `retry_after_ms: 1000` | 7,054 | 6,128 |
| the last builder group ends its search | 7,203 | 6,166 |
| a cut passes | 7,998 | 7,003 |
| the client sends it again | 8,054 | 7,128 |
| the next cut, in which it lands | 9,000 | 8,006 |
| the client hears that | 9,020 | 8,026 |

The search was over within half a second of the override. The client waited as it was told to, and so just missed a cut, with slots of 1 s. Each single was final within a second of its acknowledgement.
The simulator counts from the first sending, and excuses an overridden ledger only while a group that it needs is unhealthy.

## 1200500055: a builder group that was overridden too asks every ledger

Issue 9 again: "and every ledger too if a builder group was overridden". Its last sentence, on lost links that are read again, names the same work, but only for an empty disk or an old backup. Here the survivor was a running replica.

`builder-1` was overridden at 6,950 ms, and `loyalty-0` at 10,600 and again at 16,900. The other two builder groups had delivered by 17,346.
`builder-1` asked the four other ledgers what they have of the links that it may have lost, from number 5 on. From 18,435 on that took 15 calls, one at a time, of about 100 to 300 ms each, and it delivered at 21,471: 4.6 s after the override.
The single was sent at 19,810, refused as overloaded at 19,853 and 20,896, acknowledged at 22,025, and final at 22,123.

## Two more, from the rest of that run

Both have the options of the mode `members-disaster`. No fix was tried for either, and each is now an expected failure.

- **1210600202** is like 1210400401: an overridden ledger refused a single for a second, and it was final after 2,005 ms. `a_single_just_after_an_override_of_its_ledger_is_final_within_2_s`, known issue 9.
- **1210601204:** a bundle was saved half a second after its builder group's override, and applied 3 s later. Its own ledgers were up, and a third was down. The cause was not found.
  `a_bundle_just_after_an_override_of_its_builder_group_is_in_time`, known issue 21.
