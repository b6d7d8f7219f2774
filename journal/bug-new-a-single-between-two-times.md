# A single that expired only by its ledger's witnesses stayed pending

This is open. It costs a wait, and no wrong answer was seen.

**How it showed.** At `bbc6b44d`, two seeds had singles on a healthy ledger that were not final in 2 s: one in the first, and ten in the second.

```sh
superbuilder sim --seed 996000041 --wrong-clocks --changes add-ledger,replace-machine,add-builder,raise-retention,replace-in-outage --liar nobody
superbuilder sim --seed 996100015 --wrong-clocks --changes override,add-ledger,replace-machine \
  --faults wipe,roll-back,corrupt,unreadable,full-disk,power-loss,clock-jump,cut --disaster --hang-ups
```

In both, the whole network was founded 14 s ahead, and the ledger was added later, with right clocks. Each of the eleven had 11 to 12 s to live, and was saved.
Three landed once the clocks were corrected. The other eight failed as expired.

**Cause.** A ledger neither saves nor lands what has been expired for a second by most gateways and most witness groups. These singles crossed that line after their saving and before their cut.
The cut then left them out (`is_too_late`). Nor did it fail them, since witnesses alone take nothing off a single's life (`has_expired`). So such a single waits for its true expiry, or for the witnesses' correction.
Only singles that expire in that one second or so are hit. Earlier ones are refused, and later ones land.

It is a cost of [the fix for a ledger that was founded behind](bug-21-wrong-clocks-and-expiry.md), `f2398eec`. Before it, only a ledger whose own time had stepped went by its witness groups.
With that line taken out of `RunningTime::bounds`, the test below passes, and `a_ledger_that_was_founded_behind_takes_no_expired_single_and_every_good_one` fails. The fix stays, since a late landing is worse than a wait.

**Test.** Expected failure: `an_acknowledged_single_is_final_within_2_s_though_the_witnesses_have_always_been_ahead`. It needs no fault but the clocks, and its round with right clocks passes.
The simulator has no excuse for this, so a seed with `--wrong-clocks` can still fail on it.

**Not tried.** A leader whose witnesses are ahead of it could refuse what will have crossed the line by the cut. That refuses more good singles, also when the witnesses are right, and does not help if they are first heard after the saving.
