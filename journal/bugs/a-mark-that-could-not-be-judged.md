# A mark that could not be judged was presumed good

Found by: an independent reading of `hear_recalled`. It was then reproduced in the simulator.

**How it showed.** A builder group on snapshots had decided a link twice. When the ledger that knew better came back, the fingerprint that would have shown it was damaged on two replicas. The third and the archives were down.
The group went on, and did so even after those had returned.

**Cause.** A fingerprint that no node within reach had was remembered as one that contradicts nothing.

**Fix.** The mark stays unjudged. Its witness keeps it and shows it again, and the replica goes on trying to mend the damage. An override that meets such a mark is refused; no test reaches that.

**Test.** `a_second_decision_is_noticed_though_the_sound_copies_of_its_fingerprint_are_out_of_reach_at_first`.

**What is left.** A ledger still lets a gateway drop such a mark, since that gateway's singles would otherwise wait for a node that is down.
