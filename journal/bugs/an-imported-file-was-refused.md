# Balances that 0.2.0 had imported were refused

**Found by** an independent test of the operator's changes. 0.2.0 had imported a CSV that ends inside a quote, and the new indexer could not follow that network.

**Cause.** [The check for a cut file](211-cut-csv-and-huge-balance.md) also ran on files that a ledger had opened with.

**Fix.** It runs only at the import.

**Test.** `a_file_with_an_open_quote_that_was_imported_already_reads_as_it_did`.
