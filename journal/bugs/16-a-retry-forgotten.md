# The clients said "nothing was changed" of bundles that their own retry had saved

Found by: a review of the gateway and the clients, in part with a scripted proxy.

**How it showed.** `call('sb_sendBundles')` threw 2002 after a lost answer, or passed on one gateway's 2002 while another had saved the bundle. And a proxy's own
JSON error, such as 504, was thrown as a refusal. Each time the bundle was applied.

**Cause.** Only `send` remembered that an attempt had gone unanswered, and any numeric code was believed.

**Fix.** In both clients, `call` turns every error and item of a method that writes into 2001 after such an attempt, unless any attempt would have met that refusal.
Only the codes with which a gateway turns a call down are believed. A first fix still believed -32008 ("the answer is too long", so the call has run), and the SDK took
`{"result": null, "error": …}` for success.

**Tests.** `core/client/tests/lost_answers.rs`, and those of `call` and of the proxy in `e2e/edge/retries.test.mjs`.

**Cost.** A few more 2001s. Behind a proxy that only gives its own errors, a call lasts for the client's whole patience.

**Left.** A proxy that itself repeats a send at another gateway hides the first attempt from any client. `docs/reference/api.md` says to turn that off.

**An independent attempt to break it** read every way in which a gateway and both clients end a send, and found one more hidden attempt. Chromium repeats a `POST` whose connection is
lost, so the SDK passed on the second answer, 2006, of a bundle that was applied. In a browser it now takes every write for unsure ("a refusal says nothing in a browser").
So there an expired or denied bundle is 2001 too, with the refusal as its `cause`. The proxy's test had lost its case with HTTP status 504, and has it again.

The Rust client was later [run through proxies that lose and delay calls](../medley.md#on-real-processes). It called nothing refused that then landed.
