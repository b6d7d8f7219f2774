# After an override, a builder group believes its own false commit

Open, as part of known issue 7. It takes a builder group that has lied. No fix has been tried.

## How it showed

`superbuilder sim --seed 996800081 --liar builder --changes override,add-ledger` fails with "still waiting for builder-0/0 to have the outcomes of 3 transactions", two minutes after the last fault.

## The cause

This is from that seed with `--verbose --log trace`.

1. In link 3, `loyalty-0` vetoes its part of a bundle. `payments-0` accepts its own.
2. At 3,880 ms the lying `builder-0` sends `loyalty-0` a signed certificate that calls that bundle committed. A ledger checks a certificate only against the parts that it has accepted (`check_parts`). So it keeps this one, and rightly applies nothing of that bundle.
3. The group is overridden at 6,850 ms, while `payments-0` still has link 3 open.
4. In the inquiry, `loyalty-0` shows that certificate. The group takes whatever its own signature commits as applied on that ledger (`Shown::new`, `log_landed`). At 15,569 ms it logs the bundle as applied, though no ledger has applied it.
5. To commit it on `payments-0`, it asks `loyalty-0` to vouch for the part, which that rightly does not. The group logs "it does not bear out what it has shown of a lost link", searches that ledger again, and is shown the same certificate.
   That repeats every 2.6 s to the end of the run, since nothing that is known to be committed is ever voided.

`payments-0` voids its part at 20,628 ms, but only by the certificates with which the simulator frees a liar's ledgers. The inquiry does not notice: it searches only `loyalty-0` again.

## The test

`a_builder_group_that_has_lied_finishes_its_links_after_an_override`, in `crates/sim/tests/stories/false_commits.rs`, is expected to fail.

## What to try

A ledger could refuse a certificate that commits a part which it has not accepted. It would then never show one. That must not refuse the certificates of lost links, or those for restored parts.
