# Time, in full

This is the fine print of [the protocol](../../docs/internals/protocol.md), as it stood when the manual was shortened. Where the two differ, the manual is right.

## Rule 8

8. **Time.** A bundle lives 10 minutes at most, only its home declares it expired, and a ledger vetoes what expired before its slot began.
   A group's time is the median of its replicas' clocks (of two in the middle, the one that its witnesses agree with, or else the one that has stayed with the time that it had, or after a restart the one nearer to its witness groups' time), each of which leans towards its wall clock by 5% at most, and steps to it,
   forward or back, once that has been steady for 20 s. Corrections that add up to less than a tenth of the step, and less than 10 s, do not put it off. A ledger cuts when its time passes the start of a slot. After a step back that slot may have
   come before, and the ledger lets it go by if its last block is less than half a slot old. It also lets a slot go by that would take its leader's cuts past 105% of real time, with two to spare. Its deadlines go by uptime.
   What cannot be undone goes by **running time**, the leaders' uptime
   summed in the log: history is pruned once it has been kept for that long, a pending bundle lives for as long as it had left when it was saved, not counting a doubted step of over 10 s unless that life is then too long, and ids
   stay in memory through a step forward, however small, until it has lasted a day, or a million ids agree with it. A builder begins its slots by the median of the
   ledgers' times and its own, up to 10 s from its own. Most gateways' time breaks a tie.
   Witnesses (rule 9) tell a group their time, which otherwise bears only on expiry. What most gateways say counts only with a second source:
   - Nothing is saved or lands that has expired by most gateways, and also by the last time that they and the group agreed on, carried forward by running time.
     They do not agree on a step forward of over 10 s that most witness groups doubt too. Witnesses alone can make nothing fail over a second before its life is up.
   - Nor is anything saved, or lands, that has been expired for a second by most gateways and by most witness groups, less the steps that those doubt.
     On a group that has taken a step forward of over 10 s, such as an outage, what has expired by them and by its own time fails at once.
   - While either of those two lines may be over a second ahead of a ledger, it refuses as overloaded a single that the line may pass by 200 ms after its cut. That could neither land nor fail. For this a silent witness group's last word still counts.
   - Nothing new is saved that has been expired for a second by most gateways and by most of the group's archives. Nor does it land, unless that replica saw the gateways step to that time.
   - Nor is anything saved, or lands, that has been expired for a second by the group's own earlier time: carried forward by running time, if most witness groups and most archives bear that out, or by most gateways' uptime, if neither of those denies it.
   - A refusal says *expired* only if the group's own time has passed the expiry, and neither most gateways nor most witness groups are over a second short of it. Otherwise it says *overloaded*.
   - While witnesses keep a ledger from failing what has expired by its time, it refuses a single that expires before its second cut.
   - In the last 5 s before most of a group's clocks step, it saves nothing that has expired by most gateways and by the time that most of those clocks will then show.
   - Nothing fails as `expired`, and no id leaves memory, over a second before most gateways' time, if the group has taken such a step or most witness groups say so too.

## What it costs

- After a step back of a ledger's time, slot numbers come again, so two blocks can name one slot. Blocks still come about a slot apart, and only heights name them.
- A ledger whose time is off from the others' by more than about 400 ms takes no bundles until it is back. It goes on sealing, and its health says so.
- A group with two voters, as while a replica is being replaced, needs two of most gateways, most witness groups and most archives to tell it which of its clocks is right. Without them it keeps to the clock that it had, or after a restart to the one nearer the time that most witness groups have reached. If it hears too few of those, it takes the earlier one that is not before its log.
- While most of a group's clocks are ahead it refuses good transactions, and a refusal, unlike a failure, is not final:
  the same transaction may land if it is sent again afterwards. What it does save waits for its true expiry, unless that is further off than the longest lifetime.
- A group whose clocks are wrong cannot know it unless it hears most gateways, and their clocks are right. Without that, what it saves while it is ahead fails as `expired` once it has
  had, to within 10 s, the life that it seemed to have left; and while it is behind, a single can land that much after its expiry, and a bundle if all its groups are behind.
  A single can also land late on a ledger that was founded behind, or came back from an outage behind by less than the outage, while no builder group could show that.
  With its witnesses' help, it lands about 2 s late at most; but for a day after an outage that no builder group ran through, up to that outage's length more.
- A ledger refuses good singles, and vetoes good parts, while most gateways are ahead, if most builder groups lie or have been ahead since their founding or for a day.
  So does one that was ahead together with most gateways since its founding or for a day, until theirs are put right too. While most gateways are behind, a group that has had an outage fails what has expired, and says *never*, that much later.
- An outage of the whole network looks like all its clocks going ahead, and failing at once would then break promise 8. So what expired during one stays pending for the life that it had
  left, up to 10 minutes, and so does what was pending when all clocks were corrected by a restart, or had been held up until they stepped forward. It does not land, takes no room from new transactions, and can be cancelled.
  For a day afterwards the groups cannot vouch for each other's time, and the same holds for an outage of one.
- Ids that have left memory close their second of expiry for good. That reaches past the true time only if the group's clocks and its witnesses' were ahead from its founding or for a day,
  or its own were for a million transactions, and only if it took transactions meanwhile. When those seconds come, it refuses what expires in them.
- An id that is not saved reads *never* only once its second of expiry is closed in that way, so that no step back can let it in. An idle group closes a second
  when it is asked about one that its believed time has run through. That time lags by every step that is still doubted, so for a day after an outage *never* comes that much later.
- With `retentionS` set, older blocks and statuses read as *pruned*. A pruned id can never run again. Only running time counts,
  so after an outage history is kept for that much longer. A status is kept from its id's expiry. If an outage holds it back beyond that, pending or in doubt,
  it is kept from when it can be told. A group keeps 262,144 such statuses at most, and their receipts may be pruned sooner.
