# The key of a ledger that had left was good for ever

**Found by** a reading of the design.

**How it showed.** Whoever got a disk of a ledger that had left could sign a receipt for a new single on it, and a shop would verify that.

**Fix.** The revision in which the operator's ledger leaves also changes its key, in all three steps at once, to one that no replica has had. Nothing is new in the file, so release 0.4.0 and the SDK heed it.
The operator keeps that secret, since a restore can bring the ledger back.

Only the expiry bounds the old key: it signs for no transaction that expires later than one lifetime after the leaving.
The usual bounds on heights and on the log would be wrong here. The ledger may be down, so that nobody can ask it, and it goes on archiving until its host stops it.

**What is left.** A file may name only those keys of another party's ledger that its charter has, so an owner's key stays unbounded. That gives the owner nothing new: its singles' receipts were always its own word.

**Test.** `a_ledger_leaves_under_load_with_no_bundle_split_and_nothing_waits_for_it` signs with the old key.
