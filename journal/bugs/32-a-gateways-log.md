# A stranger could fill a node's log

Found by: a review of the gateway and the clients. The failed handshakes turned up during the fix.

**How it showed.** One connection sent `sb_unsubscribeBlocks` with 3 MiB of bad parameters, again and again: 30 MiB became 180 MiB of log in 2 s. The log lies beside the
replicas' data by default, and a full disk stops a node. A second way turned up while this was mended: each failed TLS handshake, on any port of any node, wrote a line (501 for 500).

**The cause.** The log's filter let through the warnings of the RPC, WebSocket and TLS libraries, which report each bad request, some with all its bytes.

**The fix.** Those three are off, unless `--log` names them. A node's own warning about a caller that it turned away remains, once a second at most.

**The tests.** The first two in `e2e/edge/strangers.test.mjs`.

**What it cost.** To see why a client's request is malformed, an operator has to ask: `--log info,jsonrpsee=warn`.

**An independent attempt to break it** sent nine kinds of malformed request to all 44 ports of a network, on 3,168 connections. No node's log grew by more than 491 bytes.
