# A slow store hid its mirror

**Found by** an independent test of old history. With 2.5 s for each answer, a third of the old receipts were `unavailable`, and no alarm fired.

**Cause.** Both places shared a client's 1.8 s, and the store used it all. A probe waited 10 s, and each answer to it put the store first again.

**Fix.** A place whose last short read took 400 ms is asked after the other. While the other is well, a read for a client gives up on the first after that long, and comes back to it only if the other fails. A probe fails if one read takes longer than a client waits. Asking both at once was not chosen, since it takes a thread for each read.

**Cost.** The first read after a place has slowed down loses 400 ms. One very slow answer raises the alarm for some seconds.

**Tests.** `the_mirror_answers_a_client_while_the_store_is_slow` and `a_store_that_is_too_slow_for_any_client_fails_its_probe`.
