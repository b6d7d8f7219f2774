# Strangers got honest singles refused (open)

**Found by** an independent run of `scenarios/attacks.toml` on 16 cores, in which 168 honest singles were refused. None was acknowledged first.

**How it shows.** It was repeated once on four cores, with four ledgers, a quarter of the rates and shorter attacks. No attack alone got anything refused.
With all 13 at once, from eight addresses each, 4,100 of 108,847 honest singles were refused as overloaded. Those that were acknowledged took 1.75 s at most.

**Cause.** Together the attacks take the network beyond its capacity. Several of them send good, funded singles, which the rule of waste does not hold against anyone.
A gateway shares a ledger equally among addresses, and all honest traffic has one address, so it is among the first to be refused. By reading, light senders were also refused behind the queue at a slow leader.

**Fix.** [Bug 409's](409-late-singles-and-elections-in-an-overload.md) shortens that queue. The rest is not fixed. A gateway cannot tell a shop beside eight strangers from a stranger beside eight shops,
and it must refuse someone in both. Telling them apart needs the operator's word on which clients come first, and there is no such setting.

**Test.** `strangers_who_fill_a_ledger_get_no_single_of_a_busy_shop_refused` is expected to fail.
