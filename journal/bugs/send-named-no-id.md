# `superbuilder send` said that the outcome was not known, and named no id

Found by: an independent tester of the clients, on real processes.

**How it showed.** The first gateway had been down while the single's ledger was added, and the ledger was then paused. The command said to ask for the status of an id that it did not print. The payment landed.

**Cause.** A single's id has its ledger's place in the network, which the command took from the first gateway alone. The single then went through another.

**Fix.** It asks each gateway until one knows the ledger, and sends nothing if none does. If some did not answer, it says that, and not "unknown ledger".

**Test.** `send_names_the_id_of_a_single_though_its_first_gateway_has_missed_the_ledger`.

**Cost.** For a ledger that the first gateway does not know, each gateway that is down can add 10 s.
