# A refused `owner restore --host` deleted the restored data

**Found by** an independent test of the operator's tools, after the fix of 853 had brought it.

**How it showed.** An owner repeated its consent with a mistyped host. The command was refused, but the laid-out data was gone, and a plain repeat wrote none. The accepted replicas started empty, and the ledger stayed down.

**Cause.** The command discarded the first consent's data before it had checked the addresses or signed the next charter. A repeat never looked at the data.

**Fix.** The data of an earlier consent stays until the owner hears that a later charter is accepted. The next charter is signed and checked before the hosts' new addresses are saved. A repeat consents again if any replica's data is missing, unless the owner has heard back.

**Cost.** The owner's machine holds the data of both consents for a while.

**Test.** `a_consent_that_is_refused_keeps_the_data_and_a_repeat_lays_out_what_is_missing`.
