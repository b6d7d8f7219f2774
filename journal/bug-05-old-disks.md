# A group that started on two old disks answered before any witness was heard

**How it showed.** Six hosts started at once, with two of a ledger's three disks from a backup and the third behind. A payment that had been
*applied* read *unknown*, in 4 runs of 4. In the simulator, with the witnesses a second late, one balance was spent twice.

**Cause.** A restarted replica took its floor from its peers' answers alone, and an election is quicker than a builder's loading.

**Fix.** Unless a leader admits it, a restarted replica takes no floor until one witness has *vouched*, in answer to a number that it draws at
this start. There is no time limit. The other witnesses then get 500 ms. Three can vouch:

- a gateway that holds a mark. Gateways keep marks in memory alone, since a backup of a machine would bring back its gateway's too;
- a replica of a witness group that leads, or has heard all its peers and applied their highest commit. That takes no floor, so groups that start together do not wait for each other;
- the operator, with `admin vouch GROUP --no-disk-is-old`. It does not outweigh a mark that has been heard.

A group that was never led was exempt at first, and [is no longer](bug-10-founded-again.md).

**Tests.** The stories `old_disks` and `witnesses` of `sb-sim`, and `old_disks` among the tests of real processes. Taking out any one of the
rule's clauses fails a story; for the number of each start that is `an_oath_that_was_sworn_at_an_earlier_start_counts_for_nothing`. The model check does not cover vouching.

**Cost.** The wire's version. An ordinary failover costs nothing.

- **Promise 5 is broken in one case**: a ledger's majority and every gateway restart while no builder group has a leader or all its replicas. The ledger then waits for
  a builder group or the operator. It hears exactly what it would hear in the double spend, so no rule keeps both promises.
  `a_ledger_and_all_gateways_restart_while_the_whole_builder_is_down` is the expected failure. A builder group that has itself stopped for lost disks vouches for nobody,
  so a power cut that costs the only one its disks stops every ledger until then. The independent check's `disks` trial meets that.
- A majority must each reach a witness directly. Oaths are not relayed.
- A network whose groups all have one replica needs `vouch` after a full restart. `up` does that itself.

**Attempts that failed.** Waiting 5 s at most only narrowed the hole. Letting any loaded replica vouch is unsound, since it may be behind. Refusing an oath
with a forged mark let a lying ledger poison its own mark and never restart, so a forgery counts as no mark.

**An independent attempt to break it** found a witness group that vouched with stale marks because [its own leader was cut off](bug-09-marks-not-relayed.md), which is fixed.
By reading, it found no way past the rule for a replica that was vouched for long ago, admitted by a leader, or kept running.

**A second attempt** found a witness that vouched though it was behind, even while its group had stopped for a loss. A log with a damaged entry shows only
its checkpoint as committed, and the voucher compared itself with that. It must now also have applied, or hold, the commit that such a log claims.
`a_replica_vouches_for_nobody_while_a_damaged_log_shows_that_it_is_behind` fails without that. It only refuses more oaths. About 300 seeds put any number of
one group's disks back beside a witness that had seen everything, and lost nothing.

**Left.** What no voucher has seen is lost if half of a group or more come back on old disks and no other replica holds it: the last 0.7 s, about 2 s if everything
restarted, and more if the voucher was down or cut off, lies, or has gone back too. The group stops once a better witness is heard. Until then it hears
what it would on intact disks. Only waiting for every witness, before each acknowledgement and after each restart, could tell, and then any dead node would stop
a ledger. `old_disks_do_not_lose_a_payment_that_no_witness_has_seen` is the expected failure.

## The tests whose set-up changed

Read by someone who did not change them.

| test | change | as strict? |
| --- | --- | --- |
| The harnesses of `sb-ledger` and `sb-builder` | They answer as witnesses. | Yes. No assertion changed. The ledger's shows the last real mark, which checks more. The builder's shows none, as before. |
| `sb-fuzz` | It vouches for its lone replicas. | Yes. Without that a restarted replica would never lead, and the fuzzing of disks would reach less. |
| Disaster seeds | The operator sometimes vouches wrongly while the witnesses are cut off. | Stricter. Going on behind the witnesses even briefly is now a breach, unless the operator vouched; then the old check applies. Forks are drawn in 70% as many seeds. |
| `a_group_that_has_gone_back_stops_once_…` | A wrong `vouch` makes the fork. | Yes. But any error passed its assertion, before too. It now also demands the stop for two histories. |
