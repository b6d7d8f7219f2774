# A few addresses took every connection, and all room for waits

Found by: a review of the nodes and the operator's tools (the connections), and an earlier independent check (the waits), which a review of the gateway and the clients repeated.

**How it showed.** With the default limits, idle connections from 32 addresses kept every new client out within 1.5 s, under "All is well". Waits from 24 addresses
got an honest subscription to 500 ids refused. One machine with an IPv6 /56 had 256 such addresses.

**The cause.** Seats went to whoever came first, and were never taken back. Each address may take half of the room for waits that is left, so 24 leave nothing. IPv6 was counted by /64.

**The fix.**

- The last eighth of the seats go only to addresses that have few, and each closes a connection of the address that has most. Only keeping those seats for new addresses was tried first: about 1,050 addresses then took them all.
- As much room for waits again is kept in 512 equal parts, one for an address.
- An IPv6 /48 is one address.

**The tests.** `cargo test -p superbuilder --test operations idle_connections`; `cargo test -p sb-gateway a_flood_of_waits`, and `the_addresses_of_one_ipv6_site_…`.

**What it cost.** A gateway that is nearly full closes connections of its busiest address, which may be an honest proxy. One address can have only seven eighths of the seats.
The waits at a group can take twice the memory. Clients that share a /48 share one address's limits.

**What no design can do.** A client has no name but its address. A stranger with as many addresses as a gateway has seats looks exactly like that many clients. Over 500 can hold each connection to its 128 waits.

**An independent attempt to break it** read who is closed and who gets the kept room, and found nothing beyond the costs above. It found that a few addresses could take [another room](31-a-gateways-memory.md).

**An attempt on real processes.** Against a limit of 1,024, a stranger with 20 addresses kept a long wait or a batch of waits on each connection, by HTTP or WebSocket, and came back whenever it was closed.
In six runs of 25 s, 692 of 711 new clients were served, and never more than four in a row were turned away. The room for waits was not attacked.
