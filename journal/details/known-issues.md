# The known issues, with their rarer variants

This is the fine print of [the known issues](../../docs/reference/limits.md), as it stood when the manual was shortened. Where the two differ, the manual is right.
The issues from 46 on are only in the manual.

**Lost data and wrong answers**

- **1. A ledger loses its disks while it is cut off from two of its archives.** The singles that it has answered meanwhile are lost, though no bundle is. The override lists them from the gateways' notes.
  If the gateway that told a single has lost its disk too, the list says that it is incomplete. If that gateway's disk was put back instead, and no running gateway or builder remembers the outage, no node can know:
  the list can call itself complete, and the single reads as *unknown*. The override names the gateways that have restarted. Act on the alarm for an unprotected ledger, and empty a gateway's disk that is from a copy.
- **2. Whole machines are put back in time, archives included.** The groups stop when they hear of anything later, and `restore` is the way on. Until then they cannot know: a ledger answers from its old state, and a builder group
  can decide its open link again, **which can split a bundle.** The group stops when the ledger that knows better returns.
  If everything is put back or founded again together, nothing ever tells. Never put back disks or snapshots: use [`backup` and `restore`](../../docs/operating/recover.md).
- **6. A ledger's leader has bad memory, and errs in what no follower repeats.** It can refuse a good transaction, or misread a value, so that a read is wrong or a good bundle fails. Nothing is split.
  Use memory that corrects errors, and sign again what such a leader failed.
- **7. A builder group or a ledger lies, or a group's key is stolen.** A builder group can tell two ledgers different decisions, which leaves a bundle half applied. So can a ledger that does not apply what it voted for.
  Give the builder groups to a party that all trust. `sb_getSettledCertificate` on both ledgers proves a builder's lie: reconcile by hand.
  An archive can falsify only history from before `add-archives`, and only where it has the last copy.
- **8. Most of a group's clocks are wrong, and most gateways' are too**, or cannot be heard. A transaction can land after its expiry, or fail as `expired` early. No design can tell that from inside.
  Right gateways are not enough for a ledger that comes back behind while its builder groups and its archives are all down: a single can land late. Keep clocks synchronised.

**A group stops, or cannot be changed**

- **10. A ledger and every gateway restart while all builder groups and two archives are down.** The ledger waits, since it cannot tell whether its disks are old. So does an archive that restarts while another is dead, and bundles wait with it.
  With the archives on three hosts, losing two of those hosts needs a `restore`. Otherwise start what is down or, if no disk is from a copy, run `admin vouch GROUP --no-disk-is-old`.

**Waits and refusals**

- **12. While a link stays open, a single that would succeed can fail as `too_busy`.** Its ledger had no time to find out whether the link matters to it. That happens only near the state's cap,
  beside over a thousand chained parts, or if it reads what an open part writes, and then only if over ten open parts bear on it or many such singles come at once. A payment that is covered whichever way the link goes is hit only beside [chains far denser than any run has had](../bugs/20-false-held.md#more-and-cheaper-steps). Nothing is charged: sign a new one.
- **13. In the first second of a sudden overload, a few acknowledged singles can take just over 2 s**, mostly those that were sent again to another gateway. Keep waiting, and add capacity.
- **14. A machine whose link flaps, jitters by hundreds of milliseconds, drops large packets or loses most of what it carries** can take a single just past 2 s, until the lead has moved. Mend the link, or stop that machine.
- **15. With nodes 50 ms or more apart, a leader that is cut off from the gateways** can take the first singles past 2 s (2.6 s at 80 ms), until its lead has moved. Mend the link.
- **16. Many failovers in a row take a single past 2 s.** With replicas 20 ms apart there is room for two; in one simulated story it took five or more. Keep waiting, and find what stops the leaders.
- **17. While most of a group's own clocks are ahead, it refuses good transactions as expired**, and a ledger whose time is about 400 ms off the others' takes no bundles.
  If over half of the ledgers, counting a builder group as one, are that far off together, or half of them and most gateways, the right ones can get none of its bundles. Correct those clocks, and send again.
- **18. While most gateways' clocks are ahead, a group with right clocks can refuse good transactions as expired**, if it or most of its witness groups were founded ahead or were ahead with them for long, or if those groups lie, or if its archives are ahead too. Correct those clocks, and send again.
  A single that is about to expire by their time is refused as overloaded. A group that was founded or added while it was ahead together with most gateways, or was ahead with them for a day, also refuses later what expires in the seconds that it then ran through. Sign with another expiry.
  A single stays pending past the 2 s if such witnesses are first heard just after it was acknowledged, or first since the ledger restarted, or its cut is late, and it has by then expired by their time. And once a bundle was saved while clocks were far ahead, no builder group can be added until a day before its expiry.
- **19. While a replica is being replaced, a group can follow the wrong one of its two clocks**, if it restarts while half of its witness groups or more are silent or wrong in the same way, or if one clock drifts away while its witnesses disagree or are silent.
  Its bundles then wait or expire, and on a fast clock it refuses good transactions as expired. Correct that clock.
- **20. After an outage of the whole network, or a restart that corrects all its clocks, what has expired stays pending** for up to 10 minutes. So does what was already held up when all clocks were set forward. It never lands. Wait, or cancel it.
  The same holds while most gateways' clocks are behind, on a group that has had an outage in the last day, or whose witness groups are mostly behind too. A single that expires before its cut then misses the 2 s. So does one that has expired only by its ledger's time, while that is over a second ahead.
- **22. After a ledger's clocks step back, two blocks can name one slot.** Identify blocks by height. While they keep stepping forward and its lead keeps moving, its blocks can come too fast, by up to a fifth in the simulator.
- **23. A bundle that spends what a delayed one brings can fail for lack of funds**, if a ledger misses three links in a row or is silent for over five slots, or limits its blocks and so puts the first one off, or once thousands with no part on that ledger wait in this way. Nothing is charged: sign it again once the first has landed.
- **24. With several builder groups, a bundle cannot spend what another group's bundle brings in the same slot.** It fails for lack of funds or waits: busy wallets take 2.1 s at the 99th percentile with three groups.
  Wait for the first to land, or give both the same home.
- **25. When many bundles want the same thing, some fail as `held`**, even if the one that holds it never lands. Nothing is charged: sign a new one.
- **26. On too few cores, some bundles are refused after a builder group's outage**, such as seven cores for a whole network at 8,000 tx/s. Send again.
- **27. A ledger that falls silent delays that slot's other bundles** by up to 370 ms. They still land in their slot: allow for it in timeouts.
  And a backlog for a ledger with small blocks can hold up bundles that do not touch it, until they expire, if they share another ledger that limits its blocks too. Raise `block_size.parts` on either.
- **29. While a ledger is down, a stranger with a little money and several addresses, or your clients' own address, can fill its backlog**, so that its new bundles are refused until it is back.
  Limit strangers' rates in front of the gateways, and list your proxies in `trusted_proxies`.
- **30. A stranger with about 100 addresses, or at your own address, can have long messages refused.** Name your proxy in `trusted_proxies`, send smaller calls, or use another gateway.
- **31. A ledger that falsely never reports its links settled can stop a builder group's pruning**, so that its disks grow. That takes links of about 15,000 bundles or more. Mend that ledger.
- **32. Builder groups are not isolated from each other.** A faulty one can keep other groups' bundles waiting on what it holds. It can also lie about a newer group's bundles to a gateway that has
  missed that group. Give all builder groups to one party, and run `admin finish` for a gateway that was down during a change.
- **33. A bundle never has a receipt if one of its ledgers settles it more than `retentionS` after another**, which has pruned its block by then. The receipt reads as *pruned*. Set a retention that is longer than any outage.
- **38. Failovers leave little slack with replicas 20 ms apart.** About one single in 2,000 then takes 1.5 s or more, though none took 2 s. Keep replicas near each other.
- **39. Beyond capacity, or on a starved machine, bundles wait 5 to 8 s before any is refused**, since an overload's first seconds are queued like a burst. Behind a burst of 200,000, other people's bundles can take 4 s.
  At a heavy load, a bundle that needs what the next cut brings can take 1.5 s. Leave spare capacity.
- **40. Failure is free on an EVM ledger, so a stranger's flood of endless loops delays others.** Checkouts can then wait over 5 s, and heavier ones, such as three seats from the example's box office, can fail as `too_busy` if the loops are in three or more contracts.
  On a busy machine the ledger can also change its leader, and singles get errors. Nothing is lost or charged. Limit strangers' rates in front of the gateways.
- **41. Some contracts sell only one a slot**, and while such a part is in doubt, singles that touch what it holds fail as `held`. `sb_simulate` says why, and [the guide](../../docs/guides/evm.md) says which contracts sell many.
- **44. An EVM ledger that was frozen under load refuses what does not fit in its first block**, and some reads of receipts fail. Send or ask again.
- **45. Senders that keep many nonces open can stall**, once together they have more than a block's 24,000 transactions waiting on one EVM ledger. Keep fewer open: 20 each for 1,000 senders works, and 40 does not.
