# A gateway that had missed a change of keys gave out the old ones

**Found by** a reading of the known issues, and shown on real processes.

**How it showed.** A host was down during `change-key`. Its gateway came back ready, and by its `sb_getNetwork` new receipts looked forged until `admin finish`.

**Cause.** A gateway has no log, and takes files only from the operator.

**Fix.** It already asked each ledger with a later revision for that file, to learn the homes of bundles. It now checks the operator's seal on it, and gives out its keys. It takes nothing else from that file, and no message is new.

**What remains.** The keys are old until a ledger has answered: a round trip after the first pulse, or for as long as the gateway hears no ledger.

**Tests.** `a_gateway_that_was_down_during_a_change_of_keys_learns_the_new_key`, and `a_gateway_that_was_down_while_a_key_changed_gives_out_the_new_one` on real processes.

Seed 16 then showed a lying ledger stop a gateway with a file that cannot be read. The simulator's gateways had passed every seal, which a real one does not. They now pass only the files that the operator has given out.
