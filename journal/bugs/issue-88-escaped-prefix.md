# An S3 prefix was escaped

**Found by** an independent test of backups. What another tool had copied to a prefix with an accent, a `~` or a `%` was not found.

**Cause.** The prefix was given to the library as text, which it escapes, and not as a parsed path.

**Fix.** Reads, listings and removals cover both spellings. Writes go to the plain one from format 10. Before that they go to the escaped one, where nodes and commands of 0.2.0 look. A refusal under the other spelling counts as nothing found.

**Cost.** With such a prefix, a second request for each older object. Credentials that cover only the escaped spelling must be widened before the switch.

**Tests.** `what_another_tool_has_copied_to_a_prefix_is_found_whatever_its_letters` and `what_was_stored_before_the_switch_is_read_listed_and_removed_after_it`.
