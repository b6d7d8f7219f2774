# A stale gateway repeated an old builder group's lie

Found by: a reading of what a faulty builder group can do. It was part of known issue 32.

**How it showed.** A gateway missed the revision that added a builder group. It asked the old group about a bundle of the new one, and told its client *applied* on that group's word.

**Cause.** Only the old group could tell the gateway that it was no longer that bundle's home.

**Fix.** A gateway asks each ledger whose pulse shows a later revision for that revision. If most ledgers give a bundle another home, the gateway believes nothing that the old group says of it:
no status, notice, acknowledgement, cancellation or proof. A ledger that does not show its revision within 100 ms and two round trips counts against every bundle. It takes most of the ledgers that the gateway hears, so that one liar hides nothing.
The gateway does not adopt that revision, since only the operator says when it takes effect. The two messages existed already, so no format changes.

An earlier attempt went by the pulses alone. It was dropped because any missed revision then hid all bundles' statuses, which failed `a_gateway_that_missed_a_new_builder_group_denies_nothing_of_its_share`. That story now passes unchanged.

**Cost.** Each change of the network makes every ledger's replicas send their file to each gateway that gets it after them. Ledgers of release 0.2.0 do not answer the question, so beside those a stale gateway tells no bundle's status until `admin finish`.

**Tests**, in `faulty_groups.rs` of the gateway. `a_gateway_that_missed_a_new_builder_group_does_not_believe_an_old_one_about_its_bundles` was expected to fail. Two more cover acknowledgements and notices, and one a lying ledger.

## What is left

A gateway that has heard no ledger since the change still believes the old group. In one run every ledger is down, no group has been added, and the group tells the truth. In the other the gateway is cut off from
the ledgers, a group has been added, and the old one lies. The gateway gets the same messages in both. It could be safe only by telling no bundle's outcome while it hears no ledger. [That was tried](../attempts-beyond-the-fault-model.md), and is not in the product.
