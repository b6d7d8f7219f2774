# Commands said "Done." with their work undone, or named a false cause

**Found by** independent tests of ledgers of other owners, and of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| An override swallowed an owner's leave, and every command said "Done." while the ledger sold on. | A ledger was closed only as a new charter was accepted, and an override returned before that. | `finish` closes any open ledger whose accepted charter asks for it, and the owner waits for that. |
| A repeated `owner restore --host` moved no host. | It returned early if the owner had consented. | It lays the ledger out again, or refuses once the owner has heard that the operator has accepted the replicas. See also 881 and 882. |
| A ledger that came back during `leave --even-if-down` stayed open, and could not leave the safe way. | Its replicas were neither asked nor told. | They are, and only their word holds nothing up. |
| An eviction after a restore failed, since "an override undid this change". | `finish` expected one replica of a ledger that had none. | It expects none of a ledger that is leaving. |
| `status` said that losing any site would stop an owner's ledger. | Its replicas counted as left behind. | Owners' ledgers are left out. |
| `override --on HOST --grow` gave a group of three a fourth replica. | The size was noted after the new replica had been added. | It is noted before. |

**Tests.** `an_override_carries_a_wish_to_leave_but_no_charter_that_was_refused`, `a_consent_to_a_restore_is_given_again_with_other_addresses`, `a_ledger_that_comes_back_while_it_is_evicted_leaves_the_safe_way`,
`keys_change_while_an_owner_is_away_and_its_ledger_serves_once_it_is_told`, and `a_replica_that_never_starts_is_taken_back_and_one_that_recovers_is_not_counted_twice`.

## False causes, and an absent owner

| how it showed | fix | test |
| --- | --- | --- |
| A folder from before a change of the authority was refused with "no ready majority". | If no node answers and most show a certificate of another authority, the refusal says that. | `an_operators_folder_from_before_a_change_of_the_authority_is_refused_as_out_of_date` |
| With one from before a change of a group's key, `restore` said that no archive has a log. | A log under an unknown key is told from none. | `a_restore_with_a_folder_from_before_a_change_of_a_key_names_that` |
| `owner status` advised the operator's commands. | It names the owner's own, or says that only the operator can run that one. | `an_owner_is_advised_only_what_it_can_run` |
| `add-builder-group` waited for an owner's ledger that was down (711). | It goes by the groups' standings, as other changes do. The ledger fetches the revision from its archives. | `a_builder_group_is_added_while_an_owner_is_away` |

An independent test (1082) then had that owner run release 0.4.0, which fetches no revision, so none of its bundles landed. An absent owner is now excused only from format 12. No test of ours has that case.
