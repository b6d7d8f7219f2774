# After an override, a builder group believes its own false commit

Found by: simulator seed 996800081, in [the seventh independent check of the fixes](../runs/independent-check-of-the-fixes.md#the-seventh-check).

Fixed. It took a builder group that had lied.

## How it showed

`superbuilder sim --seed 996800081 --liar builder --changes override,add-ledger` failed at `09b39de` with "still waiting for builder-0/0 to have the outcomes of 3 transactions", two minutes after the last fault.

## The cause

This is from that seed with `--verbose --log trace`.

1. In link 3, `loyalty-0` vetoes its part of a bundle. `payments-0` accepts its own.
2. At 3,880 ms the lying `builder-0` sends `loyalty-0` a signed certificate that calls that bundle committed. A ledger checks a certificate only against the parts that it has accepted (`check_parts`). So it keeps this one, and rightly applies nothing of that bundle.
3. The group is overridden at 6,850 ms, while `payments-0` still has link 3 open.
4. In the inquiry, `loyalty-0` shows that certificate. The group takes whatever its own signature commits as applied on that ledger (`Shown::new`, `log_landed`). At 15,569 ms it logs the bundle as applied, though no ledger has applied it.
5. To commit it on `payments-0`, it asks `loyalty-0` to vouch for the part, which that rightly does not. The group logs "it does not bear out what it has shown of a lost link", searches that ledger again, and is shown the same certificate.
   That repeats every 2.6 s to the end of the run, since nothing that is known to be committed is ever voided.

`payments-0` voids its part at 20,628 ms, but only by the certificates with which the simulator frees a liar's ledgers. The inquiry does not notice: it searches only `loyalty-0` again.

## The fix

A certificate shows what the group has signed, and not what the ledger has done. So with each certificate that it shows, a ledger now lists the commits that have not landed on it (`SealedSection::unapplied`).
The group takes only the others as applied. The list is empty unless a group has lied or has had two histories.

That gives a lying ledger no new power: it could always hide the certificate. If another ledger has applied the bundle, it is still committed, and the link waits for the missing part as before.

The same cause had two more forms, which this mends too. A commit could take back a void, which the ledger keeps as proof and does not apply. And once the block was pruned, the ledger vouched for all that the kept certificate commits, even a part that it had vetoed.

## The tests

`a_builder_group_that_has_lied_finishes_its_links_after_an_override` and the next three in `crates/verify/sim/tests/stories/false_commits.rs`. Each fails with "it believes its own lie" if the list is ignored.
The seed passes with the fix. So did 120 fresh seeds: 30 each with those options, with a lying ledger, with three overrides, and with pruning and an override.

## The cost

The answer to `SectionBefore` and a ledger's checkpoint have one more field, as part of format 8. With a retention, settling a link counts its commits once more.

## The attempt that failed

The first attempt had the ledger refuse such a certificate. That passed the first story, but an honest certificate can commit a part that the block lacks:
the ledger may have been overridden on a deposed leader, whose own seal had vetoed it. The refusal then left a bundle half applied (`a_ledger_that_is_overridden_on_a_deposed_leader_…`).
An exception for overridden ledgers mended that. Three tests of `sb-ledger` still failed, two of them because a group must be able to take a void back, or the link's other parts stay held.

## What a liar can still do

A group can write any status into its own log while it lies, and an override keeps that log. By reading, it can do the same through the certificate with which it restores an overridden ledger's parts, since the ledger cannot check the other commits in that.
Both belong to known issue 7.
