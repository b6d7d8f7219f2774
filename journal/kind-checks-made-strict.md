# Kind checks that were made strict

## A restored part seemed to make blocks come too fast

`superbuilder sim --seed 981500183 --stall-one-in 20 --hang-ups --changes replace-machine,override`, on `81a320e`: "payments-1 reached block 13 faster than one block a slot". That was an error of the audit.

The lying `payments-1` lacked its parts of three bundles that were reported as applied, two of them at 2.4 s. After its override it was given them, and ran them in blocks 30 and 31.
The audit takes a bundle that was seen to land as proof that all its blocks exist. So it believed that block 30 was there at 2.4 s. An honest ledger that restores a part would have been blamed too.

A restored part now dates no block. But from the override on, every answer of its ledger must show it, once anyone has seen the bundle land.
The test is `a_restored_part_does_not_date_its_block_and_must_be_in_every_read_after_the_override`.

## Parts in an own section

After a ledger's override the audit accepted any part of a bundle in that ledger's own sections. Now the bundle must have been sent before the override, and the ledger's chain must lack its link.
Only a lie of that ledger, or of the bundle's builder group, excuses anything else. The seeds override a group from its leader, which loses no link, so in a seed without such a liar no part may be restored at all.
The tests are `a_part_whose_link_was_not_lost_is_restored_only_if_its_ledger_or_its_home_has_lied` and the one before it.
