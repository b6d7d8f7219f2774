# References hung on `loyalty-0`, or on an owner

**Found by** independent tests of a shop and of other owners' ledgers.

**How it showed.** With the example's description, every checkout with a reference waited while `loyalty-0` was down. In a network of EVM ledgers, an owner's ledger became the keeper, and left with the references.

**Cause.** The first built-in ledger keeps the references that name none. `init` sorted the ledgers by name, and an owner's could be the first.

**Fix.** `init` keeps the order of its description. Scenarios keep their order by name, so that their runs stay comparable. An owner's built-in ledger is refused until the operator has one.
The rule itself is unchanged: to give a running network another keeper would let each reference be used twice.

**Tests.** "the ledger that a description names first keeps the references" was expected to fail. `an_owners_ledger_does_not_become_the_keeper_of_references` is new.
