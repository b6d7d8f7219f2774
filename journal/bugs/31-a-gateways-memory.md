# A stranger could take a gateway's memory

Found by: a review of the nodes and the operator's tools, on real processes. The calls for certificates: a review of the gateway and the clients.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

## How it showed

On real processes, with the default limits, from one address:

| the stranger sent | the gateway grew by |
| --- | --- |
| a 14-byte WebSocket header that announces 4 MiB, on each of 256 connections | 1,107 MiB |
| calls padded to 4 MiB that wait, on 16 connections | 2,087 MiB |
| 1 MB of `sb_getSettledCertificate` on one connection, and read no answer | 918 to 1,609 MiB |
| waits, on connections that it closed at once | 2.1 GiB in 25 s |

## The causes

1. The WebSocket library fills a frame's whole length with zeros before it reads any of it. Nothing counted a message until it had become a call.
2. Unanswered calls were bounded for each connection, and not together.
3. That method was missing from the list of those that take turns.
4. The RPC library drops a call's task when the client hangs up. That freed the seat, while the gateway still held the wait.

## The fix

1. `intake.rs` ([since replaced](../the-public-port.md)) passes a frame on only when all of it has come. It charges what has come of a frame, of a message in several frames
   or of an HTTP body to the address (64 MiB) and the gateway (512 MiB), and closes a connection that has no room. It hands HTTP over line by line, since the HTTP library
   would otherwise read past the handshake, and take a header with it unseen.
2. What a call holds beyond 4 KiB is charged to its address (256 MiB) and to the gateway (1 GiB).
3. The method takes turns.
4. The gateway's thread keeps the seat until it has answered.

Patching the WebSocket library to grow its buffer step by step also passes the first test. It was not taken: it needs a copy of that crate here, and bounds nothing that is really sent.

## The tests

- `cargo test -p superbuilder --test operations strangers`: `a_message_that_is_only_announced_…`, `the_half_sent_messages_…` (four ways) and `the_unanswered_calls_…`.
- `e2e/edge/strangers.test.mjs`: the certificates, and the waits that are left behind.
- `cargo test -p sb-node --test edge frames_arrive`: honest frames still arrive, however they are split.

## What it cost

Each request is copied once more. A large call can be refused, or its connection closed, while others hold the room; a small one is only if it is read together with others. A seat stays taken for up to 30 s after a hang-up.
A request for a WebSocket that has a body is refused, and one that fails closes its connection.

## An independent attempt to break it

It compared the frame parser with the library's, case by case, and found no way to put them out of step. It found these:

- Handing HTTP over line by line made the library parse all that it had again after each empty line: 600 kB of them took 36 s of a core.
  Empty lines now go together (`empty_lines_before_a_request_cost_little`).
- Eight addresses could take all the room for half-sent messages, keep it with a byte a minute, and so have every connection closed that sent over 32 KiB. Half of each room is now only
  for addresses that hold at most 4 MiB (`strangers_at_60_addresses_…` in `sb-node`), so it takes about 68.

## Unread answers

They were bounded for each connection only. Now they are counted for the address and the gateway until their last byte is written. Closing the connection that has no room would
cut off an honest slow reader, so the count stops what *causes* long answers instead: with 128 MiB unread, an address's long messages and large calls are turned away, and its calls for blocks wait.
The test is `the_unread_answers_of_one_address_are_bounded_together`. The cost is that clients behind one proxy share that bound.

## What is left

By reading, the bounds are loose. Small calls are never refused, so those under way are still answered. Of a connection's few queued notifications, only the one being written is counted.
And each further address can leave one answer unread beyond the gateway's 1 GiB.

A stranger with about 70 addresses, or one who shares a client's address behind a proxy, can still have long messages refused. The expected failures are `strangers_at_70_addresses_…`
and `a_stranger_behind_the_same_proxy_…`, in `sb-node`.

No design keeps every stranger out. A message cannot be judged until it has come, so its first bytes are the same from a stranger as from a client, and behind a proxy so is its address.
With a bound on memory, enough such senders fill it, and the gateway must then refuse or drop one that may be honest. Other bounds would only change the number 70.
But the strangers of the expected failures keep their room by sending next to nothing. So a gateway could drop the message that has stalled longest, to have room for a prompt one.

That was tried, on the branch `drop-stalled-messages`, with the unit tests only. The case of 70 addresses then passes. The case of the proxy still fails, since the stranger's whole calls hold the other room, and they are not stalled.
And it gives the stranger something new: messages that he begins between two pieces of a client's get the client's dropped, and its connection closed
(`a_long_message_that_has_its_room_keeps_it_whatever_strangers_begin_later`). A client on a slow link would lose most. So it is not merged.
