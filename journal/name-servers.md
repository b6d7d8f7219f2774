# Name servers, addresses and peers that stay out of reach

With one of two name servers silent, a break of 2.5 s stopped every group for as long as it was watched. A look-up took 1 s, and shared 400 ms with the connection. Nothing was cached, and nothing said why.
A host whose name had only an IPv6 address never started, since it listened on `0.0.0.0`, and `init` printed an IPv6 address without brackets.

| choice | instead of | why (reasoned) |
| --- | --- | --- |
| The system's resolver, behind a cache of our own | A resolver library | It would ignore `nsswitch.conf`, and its cache expires just when the servers are gone. |
| The last good answer at once, renewed in the background | Waiting for a fresh one | A stale address costs one failed attempt. The certificate shows a wrong machine. |
| All names are looked up at the start | On first use | A peer may first be needed at a failover. |
| A name's addresses race, 50 ms apart, up to the TCP connection | Racing whole handshakes | The peer keeps only the last connection that it accepts, which may be the one that lost. An address whose handshake fails goes last instead. |
| `status` names a peer only if that peer answers the operator | Each node calls itself degraded | One dead node would make every other's health bad. |

The operator's commands dial in the same way, and their patience begins after the look-up.

A connection that opens and then times out is named as stalling, since that is how dropped large packets show.
