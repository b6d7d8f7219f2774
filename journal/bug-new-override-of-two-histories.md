# An override of a builder group that had two histories split bundles

**How it showed.** [A review of the fixes together](review-of-the-fixes-together.md) followed the advice for a builder group that has gone on from old disks: keep one
history, and override. In a story, a purchase was then paid with no ticket, whichever history was kept.

**Cause.** [The inquiry](bug-08-builder-override.md) took each link with a number below the survivor's last for one that the survivor has. But a group that has
[gone back](bug-13-true-disk-diverged.md) uses numbers twice. A ledger's search ended at the first low number, and a link of the other history that it had open was then called lost, and voided.

**Fix.**

1. A search ends only at a link that the group really has, and not while the ledger lists an older one as open.
2. The other ledgers of an open part are searched further, back to its slot. They count as heard meanwhile, so a made-up link holds up no real one.
3. No link from before the override is called lost until the inquiry has ended.
4. Ledgers keep the certificates of the links that any ledger lists as open, and during an inquiry all from before the override.

**An attempt that failed.** Steps 1 to 3 alone split bundles in 13 of 60 random stories, all with a retention of 3 or 15 s. The group had released
the other history's certificates by their numbers, and the ledgers had pruned the blocks. Searching further only from where a search had ended failed too: it had passed over kept certificates with low numbers.

**Tests.** `cargo test -p sb-sim --test stories two_histories`. The two stories by hand fail without the fix. The random ones have four ledgers, chains, lost certificates,
a retention, ledgers that answer late and a restart of the survivor. `HISTORY_SEEDS=0..400` passed.

**Cost.** No format changed. The builder reads one link from its disk for each ledger's search, and a search for an old open link takes a round trip for each later link of that ledger.
While an inquiry lasts, a ledger keeps the certificates that it had at the override. If the retention is shorter than a lifetime and the load is high, those can fill its room and crowd out newer ones.

**Left.** These are part of [what old disks lose](bug-05-old-disks.md).

- **A link that the old disks have open is decided a second time**, before any override. Its ledgers have sealed later links, so they give no vote, and it is voided on those that have not settled it.
  A random story found this, and the others now take their backups between links. `a_link_that_old_disks_have_open_is_not_decided_a_second_time` is the expected failure.
  Not tried: the ledger that has settled could show its certificate, as proof that the group has gone back. That helps only if it answers before the link is closed.
- If the later history is kept, a bundle that all its ledgers had settled in the earlier one is not found. It is whole, but may read *unknown*, or failed.
- By reading: a link can still be split if the ledger that has it open is not heard for a whole retention before the override, or if the ledgers' clocks stepped back between the two histories.
