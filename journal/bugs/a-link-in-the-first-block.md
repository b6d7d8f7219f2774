# The inquiry after an override never ended if a link in question was in a ledger's first block

Found by: simulator seed 50009313.

**How it showed.** Seed 50009313 with `--fault-kinds 15`, once [founders waited for a witness](10-founded-again.md) and the dice were redrawn.
A ledger was added and a builder group overridden at once. The network never came to rest.

**Cause.** Having been shown a section at height 1, the builder group asked for one before it. The only true answer, *none from 1*, was refused as
making no progress, and the question was asked for ever.

**Fix.** The search ends at height 1. It costs nothing, and a ledger could always end it by saying that it has no section.

**Test.** That seed, in `the_seeds_that_ever_failed_pass`, fails without the fix. So does the story `a_lost_link_in_a_new_ledgers_first_block_is_finished`,
in which the purchase stays paid for and without its seat.

**An independent attempt to break it** wrote that story, and read what a lying ledger gains: nothing. `NoSectionFrom` means what it did at every height, and must still
name a lower one than was asked. Only a section at height 0 or 1 newly ends the search, which a liar could already do with its next answer.
