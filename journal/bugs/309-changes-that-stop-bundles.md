# Changes of archives stopped the bundles, or left no way on

**Found by** an independent test of the operator's changes.

| how it showed | cause | fix |
| --- | --- | --- |
| With one archive down, moving another stopped every bundle. | The check asked only whether a log could be lost. | An archive that its set's majority needs is not revoked. |
| That command said *Done*, though the new archive could not serve. | It did not wait for a new archive while any other was silent. | It waits 10 s for the silent one, and then exits with 2 and names the command that replaces it. |
| After `add-ledger` with two archives dead, their replacements never got their files. | The revision was held back until the first builder group had archived it, and the new archives needed that revision. | The group's commit is enough when its set needs new archives, since they can start only on that file. |

By reading, `override --on` of the first builder group had the same circle: its new replica got no files while a revision was held back. It now releases the revision. That case has no test.

**Cost.** Of two commands that replace two dead archives, the first now exits with 2, after 10 s. `two_dead_archives_are_replaced_while_their_groups_serve` expected it to succeed, and now expects that.
Moving the only archive of a set of one still stops bundles until the new one runs.

**Tests.** In `operations/dead_archives.rs`: `an_archive_that_the_majority_needs_is_not_replaced` and `archives_that_die_while_a_revision_is_held_back_can_be_replaced`.
