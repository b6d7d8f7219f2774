# A new builder group became the home of bundles that an old one had saved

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

It was later run: [the medley](medley.md) adds builder groups after steps of the clocks and changes of the lifetime, with one gateway that hears of them late. No id got a second outcome.

## What it cost

One field in the checkpoint. After clocks that were ahead, the new group's share begins that much later, and the command says when. It is refused while that is over a day.
