# An empty key filled the backlogs of ledgers that were down

Found by: a review of the nodes and the operator's tools, with scenarios on real processes.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** In `scenarios/empty-key-six-outages.toml`, 714 bundles between healthy ledgers were refused. In `empty-key-one-outage.toml`, 249 of one ledger's were, for 7 s after it was back.

**Cause.** A bundle is not run while one of its ledgers is down, so it needs no money. Six backlogs of 200,000 are the builder group's whole bound of 1,200,000.
And a backlog, unlike every other queue, took heavy bundles as readily as ordinary ones.

**Fix.** All down ledgers together get half of the group's bound. Within both bounds, the heavier a bundle is, the sooner they are full for it.
That left one outage at 247 refused. So what is saved beyond an eighth of a backlog's bound is now run once on its ledgers that are up, and fails if it surely fails there.
Its gateway then also takes the sender for a flood. The tests are in `crates/roles/builder/src/leader/staging_tests.rs`, and `an_empty_key_does_not_fill_the_backlog_of_a_down_ledger`.

**Rerun.** With a development build on a busy machine, neither scenario refused a healthy bundle. Six outages were run before the last change only.
In the other, 15 honest bundles that touch the down ledger were refused, where 573 had been.

**Cost.** With more than three backlogs full, a further ledger that goes down, or only elects, gets none. Heavy bundles for a down ledger are refused sooner.
In a backlog of over 25,000, a bundle without funds fails at once, and does not wait for a top-up that is sent later.

**An independent attempt to break it** found, by reading, no false reason: the ledger is read after the bundle is saved, and the log fails nothing that is linked or that an override has left in doubt.
But a bundle failed for lack of funds although one ahead of it would have brought them, where it used to wait and land. Now one whose payer is credited by a pending bundle is not run early
(`a_bundle_in_a_large_backlog_waits_for_the_one_that_brings_its_funds`, which failed before). Anyone can make it look so, so at first that held for 25,000 of weight at a time, and beyond that such a bundle still failed.
Now a saved bundle always waits for one that is ahead of it, and the bound is kept by refusing more such bundles before they are saved
(`however_many_wait_for_their_funds_…`, which failed before). The flood is tested with a lender, without one, and from 20,000 keys that seem to pay each other. The scenarios were not run again.
It costs one more pass over the line in each slot in which a large backlog grows. And while that room is full, a bundle for the down ledger is refused if a pending one pays its payer, even if it has the money.
An independent reading of that refusal found nothing new: it comes before the save, its count starts anew at each screening, and it fails no bundle that used to wait.

**Left.** Each bundle is run alone, so the money for one is enough to fill a backlog (`a_key_with_a_little_money_does_not_fill_the_backlog_of_a_down_ledger`, an expected failure).
By reading, none is needed for bundles all of whose ledgers are down. Nor for those whose lender is still being saved as a slot's screening begins, which the refusal overlooks. Nothing is lost, and no single is touched. A share for each account is no cure, since keys are free, and one for each
address would refuse a shop's own servers.

No design keeps every stranger out. A backlog must have a bound, and nobody pays for a bundle that waits. A stranger who spreads 50,000 units of money over as many keys sends exactly what 50,000 honest buyers would.
So a builder that takes the buyers takes the stranger too, and is then full. Running the backlog as a whole, and not each bundle alone, would only raise the price to that, and the stranger keeps the money.
That was tried, on the branch `backlog-as-a-whole`: each bundle that is screened holds what it needs, and one that depends on such a hold fails as `held`. The expected failure then passes.
But so an honest buyer's second choice fails while the first has not been tried, and may never land (`a_second_choice_in_a_large_backlog_does_not_fail_before_the_first_is_tried`).
That is a final failure of a good bundle, in place of a refusal that can be sent again, and a stranger with more money still fills the backlog. So it is not merged.

**An attempt in the simulator** had an empty key send 18,000 heavy bundles for a ledger that was down, while the builder group restarted three times (`no_single_is_refused_or_late_as_a_builder_group_comes_and_goes_…` in `stories/random_faults.rs`).
In four stories a bundle of two healthy ledgers was taken after each flood, and landed within 2.5 s. That flood is about half of one backlog's bound.

## A new leader failed those that waited for their funds

**How it showed.** A new leader of the builder group does not know at once that a ledger is down, and runs its backlog on the other ledgers. Only 8,192 of weight then got [a reprieve](38-a-slow-ledger.md),
and the other bundles that waited for their funds failed.

**Fix.** A bundle that has a part on the silent ledger does not count against that bound. It would wait even with the funds, and the backlog's own bound covers it. It still gets five reprieves at most.

**Test.** `many_bundles_that_wait_for_their_funds_outlast_a_change_of_leader` was an expected failure. Its lender had no money either, and rightly failed once it was run, so the test now gives it some.
An independent reading found that it looked after 3 s, before the reprieves run out. It now looks after 10 s, and passes.

**Cost.** More bundles without funds can wait up to five slots for their failure, if their own ledger misses its reads.

**An independent check** took the fix out, and the test failed. The bundles also outlast five changes of leader in a row, and one that has no lender still fails (`bundles_that_wait_for_their_funds_outlast_many_changes_…`).
