# During a failover, `sb_simulate` judged expiry by the gateway's clock

Found by: an independent tester of the clients, on real processes.

**How it showed.** One gateway's clock was two minutes ahead. While a ledger's leader was paused or restarted, a good bundle "would fail" as `expired`, and then landed. With the clock behind, an expired one "would succeed".

**Cause.** The gateway fixed the verdict before it asked the ledgers, and went by its own clock for a ledger whose leader it did not hear just then.

**Fix.** It judges once the answers are in, by the time of each ledger that has answered. If none has, the call fails with 2002. The description also says now that a simulation foresees neither a policy nor a life that is too long.

**Test.** `a_simulation_during_a_failover_does_not_go_by_the_gateways_time`.

**Cost.** An expired bundle whose ledgers are all down gets 2002, and no longer `expired`.
