# A nation's peak, on separate machines

## The questions

Each was written before its machines were borrowed.

1. **14 machines of 4 cores.** Are the fsyncs right? One machine cannot drop what was written and not synced. So: cut the power of all hosts at once
   under load, and destroy the machines of all five replicas of the hub. Also, what does a bundle wait with 30 ms between the cities alone, when no thread is busy?
   One machine can only delay every pair of nodes alike.
2. **48 machines of 8 cores, and 5 drivers.** What limits the whole scenario? Its 500 replicas need 120 GB for their accounts alone, and the hub's signatures take a quarter of one 32-core machine.
3. **18 machines of 8 cores, and 2 drivers.** At the full rate the hub answered no builder's read, though its thread was 60% busy. What does it wait for? This is the hub's traffic alone.
4. **48 machines again, and 4 drivers.** With unconfirmed bases, four builder groups and 32 hosts for the small ledgers: does the hub answer its reads, and at what rate does the wait come within its bound?
5. **The same.** What is the wait once the city is lost and every commit needs all three replicas that are left? The run that was to show it found an unfilled archive instead.
6. **The same.** The slot after the loss was late, on a host with three new builder leaders. Is it on time if each builder replica has a host to itself?
7. **The same, and the 14 small machines beside them for a while.** The released build: the full rate twice, the highest rate that meets the bounds twice, and question 1 again, since the storage code has changed.
