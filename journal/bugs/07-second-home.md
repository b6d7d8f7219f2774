# A new builder group became the home of bundles that an old one had saved

Found by: three separate reviews, on real processes: of the operator's tools, of the builder, and of the documents. The last section's case: simulator seed 996000026.

## How it showed

On real processes, bundles were applied while the clocks were ahead, or under a lifetime that was then lowered. After `add-builder-group`, about half of them read *unknown*.
Sent again they got a second outcome, and some that had failed for good landed.

## The cause

The new share began after "now plus the present lifetime", on the guess that nothing saved expires later.

## The fix

Each group's state keeps the latest expiry that it has ever saved. The gauge `latest_expiry_s` shows that, or the last second that has a status or is closed if that is later.
The share begins after the highest among the builder replicas.

The first reading may be too low, after a failover or from a replica that is behind. That does no harm. The share is confirmed only by a survey in which every builder group's leader
has committed the announcement, each leader's gauge comes with that same answer, and a share that is too near is put off. So a group that does not answer holds up the confirmation.

A first attempt took the pending ids from what the leader was staging. By reading, a new leader never stages a bundle that expires so late, so those were missed.

## Tests

- Real processes: `cargo test -p superbuilder --test operations homes::`, for clocks and for the lifetime. Four more tests of the same two cases were dropped, and these two now demand that the command succeeds.
- Stories: `cargo test -p sb-sim --test admitted does_not_disown`, for applied bundles, and for pending ones through a restart of the whole group.
  The first set the share by hand. Both now ask the simulator's operator, which reads the same gauge.

An independent attempt to break it found nothing by reading. One of the dropped tests had been the only one of a *failed* bundle that is sent again, so that is now a third story.
All three fail if the simulator's operator ignores the gauge.

It was later run: [the medley](../medley.md) adds builder groups after steps of the clocks and changes of the lifetime, with one gateway that hears of them late. No id got a second outcome.

## What it cost

One field in the checkpoint. After clocks that were ahead, the new group's share begins that much later, and the command says when. It is refused while that is over a day.

## Still open: clocks that were far ahead keep a new builder group out

**How it showed.** `superbuilder sim --seed 996000026 --wrong-clocks --changes add-ledger,replace-machine,add-builder,raise-retention,replace-in-outage --liar nobody`
ends at `bbc6b44d` with "still waiting for the new builder group's turn". No other check fails.

**The cause.** It is the cost above. At 16.5 s the clocks of every machine, and of some wallets, go a year ahead. At 23.4 s the simulator's operator adds a builder group.
It reads the gauge, so the share begins after what was saved under those clocks. The simulator then waits for the true time to get there.
The old groups keep all bundles meanwhile. Nothing is lost, and no answer is wrong.

It is not new. At `81a320e` these options pass, but the same seed fails in the same way with `--changes add-ledger,add-ledger,add-builder`.

By reading, the real command would have refused twice: a node's time is over a minute from the operator's, and the share would be put off by over a day. The simulator's operator makes neither check.
The refusal is no cure, though: one bundle saved a year ahead means that no builder group can be added for a year. And if the operator's own clock is as wrong, neither check refuses, and the share is confirmed for a year later.

The simulator keeps that bolder operator, since it tests more. So such seeds still fail. An excuse for them was added, and taken out again, since it only hid the bug.

**Not fixed.** A share is every expiry from one second on, so an earlier start moves saved ids to a second home. That is the bug above, which three stories show when the gauge is ignored. A fix needs shares that leave out the expiries that were saved ahead. That changes the network file and every lookup of a home, and a mistake in it gives an id two outcomes. It has not been tried.

**Test.** An expected failure: `cargo test -p sb-sim --test admitted a_builder_group_can_be_added`.
