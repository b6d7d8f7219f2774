# After an upgrade, an applied bundle was refused as invalid

Found by: an independent test of upgrades from 0.2.0, on real processes.

**How it showed.** 0.2.0 saved a bundle with an empty name in `accepts`, and it landed. When it was sent again after the upgrade, it got 1005, which tells a client that it can never have landed.

**Cause.** [The check against empty names](earn-and-empty-accepts.md) was new, and like every check of a step's shape it ran before the id was looked up.

**Fix.** The check is undone, since the bug that it mended is the lesser one. Tying it to format 10 would only move the wrong answer to the switch.

**Test.** `a_step_that_the_last_release_took_is_not_refused_when_it_is_sent_again`.

## The empty name

From format 11 a bundle's home refuses it, [after it has looked up the id](../read-three-formats-run-one.md#a-stricter-rule-of-form). The test is `a_seller_cannot_accept_an_empty_name`.
