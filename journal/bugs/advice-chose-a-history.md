# A group with two histories told its operator to give up the one that it had been serving

Found by: an independent check that followed the runbooks of `operations.md` on real processes.

**How it showed.** On real processes, by following `docs/operating/deploy.md`. A whole network was put back to a backup, and sold two tickets. One replica of
the payments ledger was then started on a later disk from before that, and the group stopped, as it should. `status` said how to keep the earlier history,
and that "otherwise the only way on" was to override that same replica. So both ways gave up the two payments, whose tickets had landed.

**Cause.** The advice always named the replica with the newest log. With one history that loses least. With two, the newest log can be of either.

**Fix.** With two histories no replica is named, and the operator is told to choose a history.

**Test.** `cargo test -p sb-replica a_group_with_two_histories_does_not_choose_one`, which fails without the fix.

**Cost.** None.

## An independent attempt to break it

It read every message that speaks of an override, and found one more. An operator who chose the history with the shorter log, and had not stopped the other replicas, was refused:
"payments-0/0 holds more of the log than payments-0/1: choose it, or stop it". That showed on real processes, with either history as the longer one.
The refusal now says that there are two histories, and names no other replica. What is refused has not changed.

    cargo test -p superbuilder --test operations an_override_does_not_choose_between_two_histories_by_their_logs

That failed in three runs of three without the change.

Left as it is, by reading: the command learns of two histories only from a replica that has announced its stop. Before that it gives the old refusal.
And it accepts the replica with the newest log without asking for the others to be stopped.

**A second attempt** followed the advice to its end on real processes, once for the shorter history and once for the longer, and brought the other replicas back. After `grow` and a restart of every host,
each payment of the chosen history read as before, none of the other's did, and a purchase landed.
