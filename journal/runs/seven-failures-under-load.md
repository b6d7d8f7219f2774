# Seven tests that failed on a starved machine

Found by: one run of the tests of real networks, at a load average of 250 to 500 on 32 cores. In it a network took 33 s to start, and bundles took up to 17 s to land. The nodes' logs were not kept.

## A bundle that had ended was refused as expired

`a_builder_group_that_has_lost_every_disk_can_be_overridden_and_a_ledger_cannot` sends everything again after a builder group is overridden on nothing and a ledger on one replica.
Five bundles were refused as *expired*. They all had the same second of expiry. The test did not say how they had ended. For an applied bundle, that would be a wrong answer.

**By reading**, an applied one cannot get it there. The builder group refuses as expired only an id of which it has no status and no doubt. It doubts an id until its ledgers have been searched, and logs what they have applied before it logs that they were heard.
The test's first check had seen every ticket on the ticket ledger, whose disks stay whole, and nothing is pruned. And the test sends only once the overridden ledger has its parts back, which is after that search.

**In the simulator**, the same overrides give this:

| the bundle | sent again | test, in `empty_builder` |
| --- | --- | --- |
| was applied | Never refused as expired, and applied in the end. It is sent all the time from the first override on, after outages of 0 to 150 s, with the ledger's survivor behind or not. | `an_applied_bundle_is_never_refused_as_expired_…` |
| had failed as expired | Refused as expired, as in that run. No ledger has a record of it. | `a_bundle_that_had_failed_as_expired_is_still_known_…`, which is expected to fail |

The second is known issue 4. The test's bundles live for 10 s, so at that load some will have expired. That these five had is likely, and not proved. The test now says how a bundle had ended, and is as strict as it was.

## The other six

| test | what it saw | why |
| --- | --- | --- |
| `each_bad_bundle_gets_its_code_…` | *Outcome unknown* for an unknown ledger | After 500 ms of silence the client asks a second gateway, and then trusts only refusals that every attempt would have met. This is the first in the table that is not of that kind. |
| `an_old_builder_group_that_has_heard_of_a_new_one_…` | *Outcome unknown*, not *overloaded* | The client's 3 s of patience ended during an attempt, or an attempt took that long. **The first needs no starvation**, which only makes it likelier. The test now awaits each of twelve attempts over 3 s, and each must be refused as overloaded. |
| `an_override_revives_a_group_…` | A new transaction was refused as expired | It lives for 10 s, in which the operator's commands must bring its group back. |
| `a_ledger_that_never_started_…` | *Outcome unknown* for a new transaction | An attempt got no answer, through a restart of every node or the loss of a machine, and no later one was taken within the 10 s. |
| `a_slow_ledgers_bundles_wait_and_then_land` | The ledger stood still for under 2.5 s | The pause was due at 1 s, after a seal. It began at 11.1 s, and the run's end cut it to 0.9 s. Every promise held. |
| `every_promise_holds_under_every_other_fault` | No veto was counted | No link was opened until near the end of the 14 s for which the ledger vetoes, it seems: bundles waited 10 s at the median, and the builder's leader timed only four links. Every promise held. |

None of these answers is wrong. For the third, fourth and sixth, only the load speaks for starvation as the cause.
