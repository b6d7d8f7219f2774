# A builder group on snapshots of running machines split its open link

Found by: reading the code, and then a story in the simulator. Whose reading it was is not recorded.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** It was found by reading, and then told as a story. The group's machines are copied with their memory while a link is open. The group commits a purchase, and only the ledger of the payment
settles it. That ledger goes down, and the machines are put back. The same leader goes on, voids the purchase, and the ticket ledger settles that.

A process cannot be copied, so the story is told twice from one seed. `Story::resume_machine` moves the running machine from the shorter telling into the longer one.

**Cause.** Only a restart made the group doubt its log. Worse, both pasts have the same lead, so the ledger's mark looked like one of the group's own.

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

## A ledger on snapshots

**How it showed.** A ledger's machines were put back with their memory, and it called a payment *unknown* that it had applied. It was thought that a witness would soon stop it. None did, in a story of 20 s.

**Cause.** The same leader went on under the same lead, and a witness showed a mark only to another lead. Once the new log was as long as the forgotten one, no mark could tell them apart.

**Fix.** It has three parts. None waits for a witness, so a ledger serves through a pause or a step of its clocks as before.

1. A gateway's call carries the mark of that ledger which the gateway holds. A leader whose log lacks it stops the group when it next confirms its lead, and so before it answers.
2. After a leap of over 2 s, a ledger's leader logs a new number for its lead before anything else. It stays leader. No mark of a forgotten past then fits its log, however long that grows.
3. If the clocks are not set there is no leap. But the leader's next mark is lower than its last, and a witness then shows it the last. This stops a builder group too.

Only a mark that the group has signed and that its confirmed log lacks can stop it, as before.

**Tests**, in `snapshots`. `a_ledger_on_snapshots_does_not_call_a_payment_unknown_…` was the expected failure, and now covers three kinds of clock. `…_is_stopped_by_a_witness_that_it_hears_only_later` needs the second part,
and `an_idle_ledger_on_snapshots_…` the third. `a_ledger_whose_clocks_keep_leaping_…` draws 200 leads in one term, which is more than a group remembers.

**Cost.** About 100 bytes in each call of a gateway to a ledger, and one log entry for each leap. That was not timed.

A first version showed builder groups their marks too. Eight stories of `two_histories` then could not make their second history. A builder group asks its ledgers in any case, so that was left out.

## What is left

**Machines that run before their clocks are set.** Some hypervisors leave that to the guest. `snapshots_split_no_link_though_their_clocks_are_not_set` is the expected failure.

An attempt also took a leap of the witness groups' time for a sign (`X_TIME`, on the branch `attempts-snapshots-overrides`). Of four moments at which a snapshot split the purchase, it mended three.
At the fourth the link closed before the time was told. Telling it more often only narrows that. To hold the certificate back is not enough either: the entry that closes the link is by then in the log, under the same lead
and at the place of the forgotten one, so the ledger's mark is taken for it. Every entry would have to wait for a word from outside, or marks would have to cover what the entries say. The attempt was not kept, since it
deposes the leader whenever most ledgers' clocks step, and does not close the case.

**A ledger that hears no witness who has seen more.** Every node that it hears then says what it would after a pause of the ledger's machines, and promise 5 has a ledger serve through that with the builder down.
So no design stops it: these are [the two runs of old disks](05-old-disks.md#why-the-rest-cannot-be-fixed). `a_ledger_on_snapshots_calls_no_payment_unknown_though_its_witnesses_are_down_or_have_restarted` is the expected failure.

If its clocks are not set either, and its log outgrows the forgotten one before it hears a witness, it is never stopped. The three parts above were tried on that, and do not catch it:
`a_ledger_on_snapshots_whose_clocks_are_not_set_is_stopped_by_a_witness_that_it_hears_only_later`. A mark would have to cover what the entries say, and a leader keep that for every index.
