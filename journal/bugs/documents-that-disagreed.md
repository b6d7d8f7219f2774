# Fourteen places where the documents disagreed

**Found by** an independent reading of every promise of 0.2.0. **Cause:** a limit was added to one page, and the page with the promise was left as it was. Prose has no test, but each fix of the product that is linked here has.

| about | now |
| --- | --- |
| "Cannot be lost" and "final", though a single could become `lost` | [The product keeps the single](109-lost-single.md). The API names the faults under which both words hold. |
| An override "loses nothing" | It loses no bundle, and asks before it gives up a single. |
| A list of lost singles could wrongly claim to be complete | [Fixed](109-lost-single.md). |
| "Could not reach" two archives, though slow ones were enough | The pages say so. |
| Old disks are survived, yet must never be put back | The concepts say which case no design survives. See [old machines](110-old-machines.md). |
| One block a slot, "never more" | The promise stays, and the shortfall is [a bug](40-blocks-and-clock-steps.md). |
| Whether to repeat an interrupted command | Only an override. |
| When to sign a new bundle | Known issue 18 advised it after a refusal that is not final, which could have paid twice. The advice now follows the API. |
| `--verify` and old history | [It reads both](103-incomplete-backup-called-intact.md). |
| A key with nothing adds no state | Unless the operator sets an EVM ledger's base fee to 0. Both pages say so. |
| Sets of three archives, or a single one | The page on deploying says how a single one counts. |
| Reads without the archives | Rule 6 says what they do. |
| Codes outside the table of errors | The API lists those that mean "not run", as both clients have them. |
| Which kinds keep references, and "as a rule" | All but `evm`. Only a rival of the bundle that lands can fail for another reason. |
