# A backup that had been mended could not be restored

**Found by** an independent test of upgrades and storage.

**How it showed.** Under a prefix with a `~`, an object from before the switch to format 10 rotted. `backup --verify` mended it, and `restore` still called the backup incomplete.

**Cause.** The mended copy had the plain spelling. A restore knows no format yet, and read the escaped one first.

**Fix.** A write also replaces a copy under the other spelling. That costs one more request for each write, under such prefixes only.

**Test.** `what_is_mended_after_the_switch_is_mended_for_a_reader_that_knows_no_format`.
