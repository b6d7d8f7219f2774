# Clients stuck to a bad gateway, or gave up early

**Found by** an independent test of clients, in the SDK. The Rust client had all three mistakes too.

| how it showed | cause | fix |
| --- | --- | --- |
| Behind nginx, one paused gateway of two failed 212 of 300 checkouts. | A URL had one attempt at a time, though a proxy's stands for several gateways. | The SDK asks a silent URL again after 1 s, and then ever more slowly. The Rust client pings a silent connection, and opens another if that gets no answer. Earlier attempts go on, since they may only be slow. |
| `outcomes` never left a gateway that was cut off. | An array of errors counted as a good answer. | After an item that a gateway could not serve, the next call begins with another. |
| `wait` threw 2002 nine minutes before the expiry. | One call's patience ended the whole wait. | `wait`, `cancel` and `outcomes` take a transient error as no news, until 30 s after the expiry. |

**Cost.** A gateway that takes 3 s to answer gets the SDK's call three times, and a refusal that comes while another attempt is under way is *outcome unknown*.
In an outage, `superbuilder send` waits until 30 s after the expiry, and not for 10 s, before it says that the outcome of a saved bundle is not known.

**Tests.** `e2e/sdk-outages.test.mjs` and `crates/core/client/tests/outages.rs`.
