# Kind checks that were made strict

Found by: simulator seed 981500183, in [the fifth independent check of the fixes](runs/independent-check-of-the-fixes.md#the-fifth-check) (the first section). For the other sections, not recorded unless they say so.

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

## The wait of an overridden ledger

The simulator times no single of an overridden ledger while a group that it waits for is unhealthy. Once any builder group had been overridden, or had restarted, every ledger counted as such a group.
Now a ledger counts only if a builder group has not cleared it since a restart. All count only if a builder group was overridden, and the waiting ledger has settled no bundle that was sent to that group afterwards.
The test is `an_overridden_ledger_is_excused_only_by_the_ledgers_that_a_builder_group_must_hear`.

## `too_busy`

The audit believed it wherever it believed `held`. Now the cut must also have had much to try (rule 3): over ten open parts, or enough singles to use up its 262,144 steps.
Their cost is bounded from above by their weight and the number of fates. Beside three open parts, 20 singles are not enough, and 100 are.
The test is `a_single_is_too_busy_only_beside_over_ten_open_parts_or_among_many_singles`.

## A block's date

Only steps back were checked. But expiry goes by a block's date, so a ledger that ran ahead or stayed behind could judge it wrongly and pass.
Now a block's date must lie between the sending of the transactions before it and the first sight of it, give or take what that ledger's clocks were wrong by at the time.
The test is `a_ledgers_time_is_off_only_as_far_as_its_own_clocks_were_wrong_and_only_then`. An older test had let a ledger be a day ahead because its clocks were later a day behind. Its ledger is now behind too.

## The attack `conflicting_programmes`

Ever since programmes have needed a grant, all its bundles failed as `not_authorised`, and none waited for another. Its keys now get a grant first, and the test of all attacks requires that some of its bundles land.
`scenarios/attacks.toml` has not been run at its full rate since.

## Settled certificates

No seed could see [an instalment that took back an earlier one](bugs/an-instalment-after-a-restart.md): every answer was right until a later override.
Now a seed ends by asking each ledger for the certificate of each of its links. It must commit exactly the parts that landed, and must have disowned no earlier one. Only a lying builder group is excused.
On the code before that bug's fix, the check found both faults in its story. `a_certificate_that_disagrees_with_its_block_is_found` plants two more.
Seeds with a disaster are left out, and so are certificates that have been pruned.

## False alarms

None was seen. 1,640 fresh seeds from 990000000 passed, in debug builds. The first 1,044 ran on `81a320e` with these checks, but for that of certificates, and with the fix for small corrections of the clocks.
They covered 20 modes of the simulator, and 100 had only wrong clocks and jumps. The other 596 ran with all the checks and later fixes: 340 in ten modes, and then 256 in nine modes on `cffefb0e`.
