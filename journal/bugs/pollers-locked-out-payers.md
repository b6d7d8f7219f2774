# Pollers of a down EVM ledger locked out a healthy ledger's payers

**Found by** an independent check of clients' records. The fix of [bug 203](203-told-changed-nothing.md) had caused it.

**How it showed.** 400 wallets polled `eth_blockNumber` of a down ledger through a gateway with 500 places. Singles on a healthy ledger took up to 8 s.

**Cause.** Three reads try again for 7.5 s while a ledger has no leader. They were not counted among their connection's waits, so a full gateway could not end them, and put out the payers.

**Fix.** After its first failure, such a read is a wait like any other. It makes way for new connections, and for other calls on its own. On a full gateway it therefore fails sooner.

**Test.** `pollers_of_a_down_evm_ledger_make_way_and_are_answered`.
