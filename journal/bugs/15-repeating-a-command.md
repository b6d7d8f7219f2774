# `superbuilder send` said that sending again is safe, and running it again paid twice

Found by: a review of the gateway and the clients; in the example, by reading.

**How it showed.** After a lost answer the command printed the API's "send it again, which is safe". A shop that was to get 100 got 200.

**Cause.** That advice is for the same signed bundle, but each run of the command, or of an example, signs a new one. When the *outcome* was lost, the
command went on to print "nothing was changed: try again". And its exit status was that of a bundle that had failed.

**Fix.** In both cases the command says not to repeat it, and exits with 3. So does `status ID` whenever it cannot tell, so 1 means that the bundle never lands.
The examples print the signed bundle, to be sent again. The API's two messages now say "the same signed bundle" and "this call".

**Tests.** "warns against running it again" in `e2e/edge/retries.test.mjs`, and "after a lost answer" in `e2e/examples.test.mjs`.

**Cost.** A new exit status, and two changed messages. A first fix mended only the lost acknowledgement.

**Left.** A command that is killed prints no id. A program that must survive that should store the signed bundle first, with the SDK.

**An independent attempt to break it** read each exit of `send`, `status` and the examples, and found none that calls a bundle unsaved, or a second run safe, while it may land.

That was later [run on real processes](../medley.md#on-real-processes), with lost and late calls. No exit status of `send` or `status` was wrong.
