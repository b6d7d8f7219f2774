# A gateway that had let its clients go still answered pings

**Found by** CI: `a_gateway_that_is_cut_off_says_so_and_lets_its_clients_go` failed once. The gateway had ended a subscription because it reached no group, and then answered `sb_ping` as if it were well. A client that believes the ping subscribes there again.

**Cause.** There were two ideas of being cut off. A group is *lost* after 250 ms of searching and 150 ms of silence, while its leader counted as heard for 350 ms. As a rule the search begins late enough to hide that. If one is already on, after a slow pong or an earlier cut, the two differ for up to 200 ms.

**Fix.** A lost group has no serving leader, for pings, health and `/readyz` alike. It costs nothing.

**Test.** `a_gateway_that_lets_its_subscribers_go_at_a_second_cut_fails_pings_from_that_moment` fails every time without the fix. The test of real processes is unchanged.
