# A ledger that missed a change of rounds took no bundles

Found by: an independent check of rounds, and repeated by an independent test of the known issues.

## How it showed

A ledger's hosts died just as `admin finish` turned rounds on or off. Once they were back, all its bundles stayed pending until the operator ran the command again.

## Cause

A group learned a revision only from the operator. The builder made links of one kind, and the ledger cut blocks for the other.

## Fix

Archives get each revision first, pass it among themselves, and tell their groups its number. A builder's leader already fetched that file, to learn of a new builder group. Now every leader fetches it, whatever has changed.

The node then takes it as it takes the operator's `Propose`, with the same checks. The group's own check of the seal would not be enough, since another party's ledger must also refuse a sealed file that its charter does not allow.
It first waits a second for the operator's own copy, which has the addresses by which that host reaches new nodes.

The messages are those of 0.4.0, so the fix holds in format 11.

## Test

`a_group_that_was_down_while_rounds_were_turned_off_or_on_learns_it_from_its_archives`, for a ledger and for a builder group.

This fix hid the deliberate bug `release-by-own-file`, whose leader now fetched the file that it lacked. That bug therefore leaves the fetch out too. Its story is unchanged.

## What is left

The revision enters the group's log, and not the host's file, so `status` asks for `admin finish` until that has run. A gateway that missed a revision still needs that command. A replica [gets a missed secret from its peers](842-a-replica-was-no-safe-spare.md).
A file that has a ledger being founded, or an announced builder group, means different things to an archive and to a ledger. The ledger does not take it, and the operator's command is unfinished then anyway.
