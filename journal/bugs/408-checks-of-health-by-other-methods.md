# A gateway that could not serve passed a check of `/readyz` that did not use GET

**Found by** an independent review of the public port.

**How it showed.** `OPTIONS /readyz`, which is HAProxy's default method, got 204 from a gateway that heard no leader, and a `POST` of JSON got 200.

**Cause.** The port looked at the method before the path.

**Fix.** `/healthz` and `/readyz` give the same answer to every method. It costs nothing.

**Test.** `pages_and_json_rpc_share_the_port_and_any_origin_may_call`.
