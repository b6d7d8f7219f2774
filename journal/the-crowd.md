# The crowd: few threads, each with its own connections

## The problem

`crowd.toml` makes 98,000 calls a second through proxies. Its only run, on a contended host, [had collapsed](the-public-port.md#the-scenarios) with a p99 of 62 s.
**We guessed that it could not meet its bounds at all. That was wrong:** on a quiet host the old code met its bounds on waits. But with the driver it takes 23 cores, and it falls apart when they are short.
The profile was flat. Five processes each had 32 threads that stole each other's tasks, and the driver lost a stream for good with each request that it gave up.

## What each change gains

One run each, of 13 s with 12 million accounts. Waits are p99, in ms. [The switches](the-crowd-switches.patch) were made before the workers' number followed their load.

| driver | gateway's workers | 32 cores: bundles, reads | µs a transaction: gateways, driver | 16 cores: bundles, reads | reads failed there |
| --- | --- | --- | --- | --- | --- |
| old | 32 that steal | 1,093, 134 | 343, 344 | 4,735, 3,759 | 7,354 |
| new pool, shared threads | 32 with their own connections | 1,154, 143 | 391, 340 | not run | |
| a thread for each proxy | 32 that steal | 1,109, 89 | 374, 235 | 7,648, 9,440; the host withheld 12 s | 19,634 |
| the same | 32 with their own connections | 1,102, 83 | 410, 245 | 2,830, 2,251 | 4,138 |
| **the same** | **4 with their own connections** | 1,091, 77 | 306, 243 | 1,785, 1,294 | 0 |

- **A thread for each proxy** saves 30% of the driver. Alone it does not help when cores are short.
- **A second wrong guess: that an event loop for each core is cheaper.** It costs a tenth more. The saving is from having few threads. Four that steal were not tried.
- As built, new connections go to four workers until those are two thirds busy, so that handshakes can still use all cores. That growth was not measured. The whole scenario then gave 1,083 and 85, at 298 µs.
- **A gateway closed an HTTP/2 connection** once 20 requests had been given up unread, and so failed all its other calls. The bound is now 1,024. Its gain was not measured alone.

A call still costs a gateway about 70 µs, against a floor of perhaps 10.

## Refusing an overload sooner: not kept

The patch also takes a queue that still grows after 1.5 s for an overload. In 10 s of `capacity` that gave 4,367 against 4,760, in one run each. The first second's bundles waited 3.6 s either way,
and it would refuse a slower burst that is now served. So known issue 39 stays. Other people's 3.8 s behind a burst was an old figure: they now take 1.2 s, with no change made for it here.
