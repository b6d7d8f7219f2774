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

## An independent check of the fix

- **A purchase was split by the order in which ledgers were heard.** A ledger was searched back to one open link, past a later one that no ledger had shown yet. When one did, the search counted as done, and the link was voided.
  Now the search begins again for each new link. The test is `a_search_that_has_passed_a_link_...`.
- **A bundle of the earlier history was told as `overridden`, though it had landed on one ledger.** [It now waits for all its ledgers](bug-08-builder-override.md#an-independent-check-of-these-fixes).
- **A link that was decided twice was split by the override itself**, which sent the second decision. Now any link that a ledger has open is compared with what its other ledgers have settled.
  The test is `an_override_finishes_a_link_that_was_decided_twice_...`. The cost: after any override, such a link stays open while one of those ledgers is silent.
  A first version let a ledger's lie void a link that the survivor was sure of. Now only the group's own signature counts against one (`a_lie_voids_nothing_...` in `lost_links`).

## What is left

These are part of [what old disks lose](bug-05-old-disks.md). Each has an expected failure in `two_histories`.

- **A link that the old disks have open is decided a second time**, and that reaches a ledger before the group stops. The fix above covers only a decision that has not.
  The ledger that has settled the link could show its certificate, but it may be down. The group then sees just what it sees after an ordinary restart with a ledger down, and must close the link.
  To wait instead would let one ledger stop all bundles. A random story found this, and the others take their backups between links.
- **The ledger that has a link open is down for a whole retention.** The group does not know that link, so it lets the other ledgers prune their certificates. No fix was tried.
  To keep all certificates while any ledger is down would fill their room.
- **The clocks stepped back between the two histories.** The search ends at the first link of an earlier slot. No fix was tried.
  Without that bound, each link that a ledger has merely missed would stay open for a search of that ledger's whole history.
- **The later history is kept, and all of a bundle's ledgers had settled it in the earlier one.** It is whole, but reads *unknown*, or failed. Finding it takes the same search. No fix was tried.
