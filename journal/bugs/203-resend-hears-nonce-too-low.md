# A payment that had landed was refused as "nonce too low"

**Found by** an independent test of suspected bugs.

**How it showed.** Twenty payments landed, and then five million other transactions. Sent again, up to eight got an error, though all had receipts. A sender who signs anew pays twice.

**Cause.** After a failed send, the gateway asks whether the transaction has landed before. To save reads, the ledger searched only the newest four million hashes, and then said no.

**Fix.** It searches the whole index, as a receipt's look-up does. The shallow search is deleted. Searching deeply only after `already_exists` would have been cheaper,
but a send that ends as `expired` or `too_busy` would still have been told that it did not land.

**Cost.** A send that fails reads one page of the index for every 2.8 million transactions that are kept, where it read two at most.

**Test.** `a_transaction_has_landed_however_many_have_come_after_it`.
