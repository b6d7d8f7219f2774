# One garbled call shut a builder group out of a ledger for good

Found by: simulator seed 771900008, with a lying builder group.

**How it showed.** With the code of that day, `superbuilder sim --seed 771900008 --liar builder --changes override,add-ledger` left one of the liar's links open on a ledger after the lies had ended.
The audit also reported a lost single and a half-applied bundle. Neither was so: the trace has both landing on that ledger, in blocks after the open one, which the audit could not read.
Any change to the nodes redraws a seed, so this one shows nothing now.

**Cause.** A ledger that an overridden builder group questions takes no more calls of that group's earlier epochs. So the epoch of such a question counts only if the group has signed it.
That was checked for `SectionBefore`, but not for `RestoredFrom`, which [came later](a-ledgers-lost-parts.md#later-fixes) and shuts out in the same way.
The liar had changed the epoch in one such call to 2^64 - 1. The ledger logged it, and then refused all that the group sent, also its certificates. Only revoking the caller would have ended that.

**Fix.** The signature is checked for both questions.

**Test.** `cargo test -p sb-sim --test stories unsigned_epoch`. Before the fix, its buyer had paid and never got the ticket.

**Cost.** One check of a signature for each such question, and they are asked only after an override.

**An independent attempt to break it** sent an unsigned epoch with seven other kinds of call while a link was open, and the link settled (`an_unsigned_epoch_in_any_other_call_…`). By reading, only those two questions shut an epoch out.
A ledger also notes the unchecked epoch of a call that stages bundles. That was tried only with no bundles, and with no override.
