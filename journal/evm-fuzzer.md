# The fuzzer of EVM ledgers

## The problem

An EVM ledger promises that a held part will succeed, and runs it only later, on another state. A flaw in the guards is a
payment without its ticket. The first prototype had such a flaw, and no real contract showed it. So the guards need a
check that does not share their reasoning.

## The design

`crates/verify/evm-fuzz` drives `sb_evm::Evm` through its public methods. The judge is unmodified revm, made afresh for
each transaction, on a state of its own. It reads no claim. After each admission it runs the open parts in every subset
and order if there are at most four, and otherwise in eight random orders. It requires that:

- each held part succeeds in every fate, through the same opcodes, calls and values;
- a sure failure fails in every fate, and a call that is answered has that answer in every fate;
- state, gas and logs equal the judge's after each cut and settling;
- every word that changes in some fate is in doubt;
- any subset of a check's *yeses* can be held, in any order;
- a replica that restarts from the bytes of its claims answers like one that never has.

A history has 12 commands. Of 32 histories, 29 run on generated bytecode (three of them beside an issuer who changes
grants and the cap), two on one of 13 real tokens under three settings of the compiler, and one on the shop.

It does not judge fuel, of which revm knows nothing. Its raw transactions are all of EIP-1559. Histories are small, so
they never reach the bounds on rows or claims.
