# One more attempt at six issues, with no new mechanism

A review of the known issues named a fix for each of these that nobody had tried. Each was built behind a switch, and run against the stories that bear on it. Only the last is in the product.

| issue | what was tried | what came of it |
| --- | --- | --- |
| 2: a warning that no archive repeats lapses after 3 s | It never lapses. | Of the 29 stories of old machines, `a_new_ledgers_warning_lapses_for_a_replica_that_was_put_back_and_has_caught_up` fails: a sound ledger takes no single again. A restarted archive does not know that it has warned, and so gives no all-clear. It would have to keep its warnings on its disk, which is the disk in doubt. |
| A gateway keeps a tail under a key that it does not know | It demands a key of its own file. | `a_gateway_that_has_missed_the_change_still_serves_singles_while_the_archives_are_down` fails. By reading it also gains nothing: a route is believed only if its last hop is a replica of that ledger, and every replica has the key. |
| 1: the tail is on one gateway | We measured how soon a second has it, as below. | Every gateway follows every tail already. The gap is the half second between the ledger's marks. |
| 32b: a gateway that hears no ledger believes an old builder group | It then withholds that group's word on any bundle that expires over one lifetime after it last heard a ledger. No new group's share can begin before that. | The gateway's tests and four files of stories pass, 217 in all. But a gateway that restarts while all ledgers are down can then acknowledge no bundle, so an ordinary fault pays for a liar's. No seed has run with it, and no test shows the lie stopped. It stays out, as [a patch](bugs/32b-no-word-without-a-ledger.patch). |
| 7d: a false hash for bytes that no archive's checkpoint has | A thief leads, so no rule for the leader helps. The archive counts a move that it cannot check as false. | The 15 stories of old history pass. Of 9 tests on real processes, one failed on starved cores, and passed alone. By reading, an honest move of such bytes would stop that archive's checkpoints for good, with a false alarm. It stays out, as [a patch](bugs/7d-unchecked-moves-count-as-false.patch). The archive would have to fetch the bytes before it judges them. |
| A leaver's key has no bound | The leaving retires it. | [It works](bugs/962-a-leavers-key-had-no-bound.md) for the operator's ledgers. |

## How soon a second gateway has a single

In the simulator, a ledger is cut off from its archives, and one gateway tells a single. After a wait, that gateway and every disk of the ledger are destroyed. The ledger is then recovered from the other gateway.

| wait, in ms | 0 | 25 | 50 | 100 | 200 | 400 | 600 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seeds of 8 in which the single is kept | 0 | 1 | 1 | 2 | 3 | 6 | 8 |

To close that gap, a gateway would have to wait for a second one's word. That takes a new message, and with two gateways the loss of one would stop every unprotected ledger's singles, against promise 5. It was not built.

## Not tried

- 85: a declined override of a former leader. The list of losses needs a state that has applied entries which only the override commits, so the log needs a way to take back a commit.
- 883: a replica that an accepted charter has revoked never returns, and only the owner can sign for another.
- 96, with a full disk: the one gateway now runs on, and refuses with 2002. No disk outside the ledger could hold the single.
