# A bundle that was never saved was in doubt during a change

**Found by** [an independent check](../runs/final-independent-check.md#what-failed). It was known issue 74.

**How it showed.** An expired bundle was answered as `in_doubt`, about 10 ms after its gateway had taken a new network file.

**Cause.** A gateway believes no denial of a builder group that reports an older revision. It turned each into a doubt, which says that data may have been lost.

**Fix.** It answers `unavailable`, and a send gets `outcome_unknown`. Clients repeat both.

**Test.** `an_id_is_unavailable_and_not_in_doubt_until_its_builder_group_has_reported_a_change`.
