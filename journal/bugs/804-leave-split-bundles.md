# `leave --even-if-down` left payments without tickets

**Found by** an independent test of the known issues, where it was 712b.

**How it showed.** A ticketing ledger died in the slot in which ten purchases had been told as applied. `admin leave --even-if-down` said "Done." and named none. All ten payments stood,
and the index gave those buyers neither money nor a ticket, with no alarm. With rounds that is no rare race: it is every bundle since the ledger's last seal.

**Cause.** The command skipped the wait for the ledger's last blocks, and the builder group then let go of the links that it had kept for the ledger.

**Fix.** Nothing lets such a ledger go until one of these holds, and `admin finish` obeys the same rule.

1. It serves, and has finalized and archived its last blocks.
2. No builder group keeps a link that has committed a bundle on it.
3. The operator has consented to the list of those bundles, which is saved in `operator/split/`.

For the operator's own ledger, the command brings about the first: it overrides the ledger on the replica with the newest disk, or on a new one. Each vote was archived before it counted, so nothing is given up.
An index that has followed the ledger raises `split` for each bundle whose part there it has not read.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where does the list come from? | The links that the builder group keeps for the ledger, by a new request on its admin port. | The archives' log of the ledger: the command would have to replay it, with kinds that it may not have. The ledger's last pulse: a new leader has none. |
| And where no history leaves the disks, so that no link is ever let go? | The last four links with commits, since a ledger votes for nothing while four earlier ones are open. | Letting links go in every network: that changes what every log holds, for one rare command. |
| How does the index know? | From the halves that it has read. | The operator's list: every index would need one more file, and one that lacked it would be silent. |

**What it costs or gives up.**

- The list can have bundles that the ledger did finalize: those of the last 5 to 10 s before it died, or of its last four links. The latter assumes that a ledger settles its links in order, as the builder group sends them.
- Of a link of rounds, the builder group keeps the ledger's votes only for the last rounds. For the others, the file has the group's signed decision alone.
- If no replica answers, the operator must copy a folder to a host, as for any new replica.
- After a restore that the owner has refused, the operator has lost the bundles after the cut, and cannot even tell whether there are any. So the command always asks for consent then.
- An index that lags so far that a ledger leaves in order before it has read the last blocks raises the alarm too. It does show half of those bundles.
- Builder groups of 0.4.0 cannot give the list. Until they are upgraded, the operator's ledger is recovered in any case, and an owner's cannot be removed while it is down.
- For an owner's ledger, a split cannot be prevented. Only its key can seal the block, and the other ledgers have told the outcome. `an_absent_owners_ledger_leaves_with_nothing_given_up` is expected to fail.

**Tests.** `a_ledger_that_dies_with_bundles_to_finalize_is_recovered_before_it_leaves`, `an_absent_owners_ledger_leaves_only_once_its_last_bundles_are_listed_and_given_up`,
and the indexer's `a_bundle_whose_other_ledger_leaves_without_its_part_raises_the_alarm`. `the_operator_goes_on_without_an_owner_who_stays_away` now expects the refusal first, and then consents.
