# A builder group on snapshots of running machines split its open link

**How it showed.** It was found by reading, and then told as a story. The group's machines are copied with their memory while a link is open. The group commits a purchase, and only the ledger of the payment
settles it. That ledger goes down, and the machines are put back. The same leader goes on, voids the purchase, and the ticket ledger settles that.

A process cannot be copied, so the story is told twice from one seed. `Story::resume_machine` moves the running machine from the shorter telling into the longer one.

**Cause.** Only a restart made the group [doubt its log](../docs/protocol.md#when-a-builder-group-restarts). Worse, both pasts have the same lead, so the ledger's mark looked like one of the group's own.

**Fix.** A builder's replica looks at its uptime and its wall clock before each thing that it does. If either has leapt forward by over 2 s, it counts as restarted: it takes a new incarnation, and stops leading
before it writes anything. The rules for a restart do the rest. It keeps its floor, so it waits for no peer and no witness. All this only makes a leader doubt more.

**Tests.** `cargo test -p sb-sim --test stories snapshots`. `a_link_that_snapshots_have_open_…` fails without the fix.
`a_step_of_the_builders_own_time_costs_no_slot` now moves the clock by a second at a time, so that its leader stays. No assertion changed.
Two stories in `clock_steps` asked for a status at the very moment of such a step, and now hear *in doubt* for about 30 ms. They ask every 5 ms, and allow that only until the first other answer, and for half a second at most.

**Cost.** No format changed.

- A step forward of over 2 s on the clock of a builder's leader costs a failover.
- Such a step or pause on half of the group costs what a restart does: the open link loses its slot, and the last bundles of a ledger that is down stay held.
- Two more readings of the clocks for each message. That was not timed.

## An independent attempt to break it

A plain pause counts as a restart, and so does any turn that takes over 2 s. So a pause of half of the group now keeps the last bundles of a ledger that is down held:
`a_pause_of_a_builder_group_leaves_nothing_held_…` is the expected failure. The fix stays, since a split is worse than that wait.

It did not loop, or stop a group. All replicas leapt or slept five times in a row with every witness down, and elected a leader. One clock leapt to and fro every 20 or 350 ms, and bundles landed.
They also did with such a clock and another replica down. Those stories are in `snapshots`. `the_seeds_that_ever_failed_…` and `service_is_normal_within_30_s_…` passed.
On real processes, all three replicas were paused for 3 s six times, under 100 transactions a second. Each noticed just those six, each pause cost one election, and nothing was lost or failed.

## What is left

**Machines that run before their clocks are set.** Some hypervisors leave that to the guest. `snapshots_split_no_link_though_their_clocks_are_not_set` is the expected failure.

An attempt also took a leap of the witness groups' time for a sign (`X_TIME`, on the branch `attempts-snapshots-overrides`). Of four moments at which a snapshot split the purchase, it mended three.
At the fourth the link closed before the time was told. Telling it more often only narrows that. To hold the certificate back is not enough either: the entry that closes the link is by then in the log, under the same lead
and at the place of the forgotten one, so the ledger's mark is taken for it. Every entry would have to wait for a word from outside, or marks would have to cover what the entries say. The attempt was not kept, since it
deposes the leader whenever most ledgers' clocks step, and does not close the case.

**Ledgers.** `a_ledger_on_snapshots_does_not_call_a_payment_unknown_that_it_has_applied` is the expected failure. To its own replicas that is a pause, or a step of their clocks. They would have to wait for a witness
after each of those, and promise 5 has a ledger serve through them with the builder down. That was not tried.
