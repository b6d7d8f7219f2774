# An index that had just started called a leaver covered

**Found by** the first run of the specimens of format 12.

**How it showed.** The first `sb_getHoldings` after a start left a ledger that had left out of `notCovered`.

**Cause.** The server answered before the writer's thread had taken the network's description, which alone told it of departures.

**Fix.** The indexer begins with the departures of the description that it opens with.

**Test.** `format_12_with_changed_keys_and_a_ledger_that_has_left_opens_whole`, and its twin for format 11. They ask at once, so without the fix they fail only if they win that race.
