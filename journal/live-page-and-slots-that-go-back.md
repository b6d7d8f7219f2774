# The live page, when a ledger's slots go back

The page has one column for each slot. Since slots can come again, two blocks of one ledger can want the same column.

**Measured.** A test in `e2e/page.test.mjs` rewrites what the gateway tells the page: one block is a year ahead, and those after it are
three slots behind. With the old page the browser's tab crashed. The likely cause is that it drew the hatching of the whole year's stall, on screen or not.

**Chosen, by reasoning.**

- A newer block takes the place of every older one with the same slot or a later one. The older ones can still be found by height or hash.
  Columns by height would show them all, but then a link's blocks would not be in one column, and a stall would have no width.
- A ledger counts as stalled by its own time. By the gateway's, one that is behind would be red while it seals, and one that is ahead never would.
- Stalls are cut to the screen.

**Left as it is.** A summary has no link number, so threads are joined by group and slot. In a slot that has come again, one thread can stand for two links.
