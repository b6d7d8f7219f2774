# A retired issuer's key still made money

**Found by** an independent test of the ledgers' rules. After a handover on every ledger, the old key was the issuer of a ledger that was added later, and still minted on the stock EVM ledger.

**Cause.** There were copies of the genesis's issuer that no handover reached: `genesis.bin`, from which every ledger was founded, and the owner of the stock ERC-20.

**Fix.**

- `add-ledger` asks a majority of each running ledger for its issuer and its revoked creators, and seals the answer into the network file, where founders and the indexer read it.
  In format 9 the file cannot hold that, so the command refuses if anything has changed. It asks again before the ledger goes into service.
- It refuses a `--genesis` file that names an issuer who [may be retired](a-second-retired-issuer.md).
- From format 10, a new stock ledger's money asks the authority's predeploy who the issuer is.
- From format 10, an older stock ledger whose first issuer has handed over refuses a mint unless the money's owner is the issuer. Rewriting the owner's slot was rejected, since no other EVM could then replay the blocks.

**Cost.** `add-ledger` needs `--issuer` if the issuers differ or no ledger answers. A mint makes one more call. On an older stock ledger, nobody can mint between a handover and the old key's `transferOwnership`.

**Left as it is.** The old key's grant, money and ether are an ordinary account's, and end by a revocation and by transfers. A restore undoes a handover that its backup lacks: nothing that is left knows of it.

**Tests.** `retired_keys_have_no_rights_on_added_ledgers_and_cannot_mint`, `a_ledger_that_was_being_added_during_a_handover_never_serves`, and `the_money_of_format_9_is_minted_only_by_the_present_issuer`.
