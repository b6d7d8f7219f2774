# "Never saved" was said of bundles that then landed

Found by: a review of the gateway and the clients, and separately an independent check of the promises, on real processes.

**How it showed.** A send was held up on its way and ended as *outcome unknown*. `wait`, `cancel`, `superbuilder status` and the documents called its
status 0 "never saved", and seconds later it was applied. A shop that signed a new bundle paid twice.

**Cause.** Status 0 meant only "not so far", and nothing told that from "never".

**Fix.** The home says which. `Status::Never` (in JSON, 0 with `never`) is given only for an id that is absent from a *closed* second of expiry, which no step of
any clock opens again. A busy group's seconds are closed already. An idle group logs `Close` for a retired second when it is asked about it, but only
for one that its believed time has run through, so a stranger cannot make a group that is ahead close the true present. A builder group never says it of an id that a
leader lost to an override can have saved. Both clients' `wait` and the SDK's `cancel` go on through a bare 0, and end as *outcome unknown* 30 s after the expiry.
The audit calls it a breach if an id that read *never* is ever saved.

**Tests.** The last three of `roles/ledger/tests/ledger/clocks.rs`; `a_bundle_that_landed_under_a_lost_leader_is_not_called_never_saved`;
`a_wait_goes_on_while_…` in `core/client/tests/lost_answers.rs`; "outlasts a send" and "is called never saved" in `e2e/edge/retries.test.mjs`.

**Cost.** One status, one log command, and one field in a builder's checkpoint. A wait for a bundle that was never sent lasts until about 7 s after its expiry.
Questions can make an idle group log one more entry a second. If it was founded on clocks that were ahead, it later refuses what expires in the seconds so closed.

**Rejected.** Going by the client's clock plus 30 s, which was tried first: a client whose clock is fast hears "never" of a live bundle. Going by the group's
time, or its believed time alone: both can step back. Logging each id: strangers could fill the disk, and a group that is ahead would kill live bundles.

**Left.** The answer can stay "not so far" for longer: by the length of an outage, for a day after it; and for good, for an id first asked about over a day late
on an idle group, or one that expired before its builder group's override or within 10 minutes after. That is never a wrong answer.

**An independent attempt to break it** read the closing of seconds against steps of the clocks, a save under way, pruning, overrides and a new builder group, and found no *never* of an id that can land.
A stranger's question closes only seconds that the believed time has run through, as any signed bundle that expired in them would have. A home that lies can say *never*, as it can any status.

That was later run: [the medley](../medley.md) sends bundles after they were called *never*, through steps of the clocks, overrides and new builder groups. None was saved.
