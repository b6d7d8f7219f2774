# A folder with CRLF let a network be founded again

**Found by** an independent test of the operator's tools.

**How it showed.** The hosts' folders had passed through a tool that writes CRLF. After the data was lost, `host --found` began a second history, and `status` said that all was well.

**Cause.** The file `founded` was compared byte for byte with the sentence that should be in it. Anything else counted as the note of another network.

**Fix.** It is read as any other text, and counts unless it names another network's key. So an empty or garbled one refuses too.

**Test.** `a_network_that_has_lost_every_disk_is_not_founded_again` has both cases.
