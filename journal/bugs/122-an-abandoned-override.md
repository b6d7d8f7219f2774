# An abandoned override stayed armed

**Found by** an independent test of [the fix for overrides on old files](an-override-on-an-old-file.md). What a first refusal left of it was known issue 122.

**How it showed.** `admin override` gave up in a partition. A gateway was added on the other side, and told singles. When the partition healed, the chosen replica ended its recovery by itself without asking that gateway, and the singles read as unknown.

**Cause.** A replica cannot know that its network file is the newest. Only the command can, and it looked only before the recovery began.

**Fix.** The command now only *prepares* a recovery, and renews it twice a second.

- The replica logs the new generation only once the command confirms that. The command first compares the replica's file with the operator's, and notes its confirmation, in one turn at the folder.
- A prepared recovery ends when its replica gets other gateways or archives, and the command begins another.
- With no renewal for 5 s it lapses, at the latest before it would fence the archives or go on. So a forgotten one cannot stop a sound group later.
- From the confirmation until the old replicas are revoked, no gateway is added. Nobody would have fenced it.

**What was weighed.** A lapse alone leaves 5 s in which another command can add a gateway. A confirmation alone lets a forgotten attempt fence a sound group, which then stays down.

**Cost.** An override whose command is killed no longer ends by itself, so it must be repeated, as the manual always said. One that is repeated after its lapse reads the gateways' tails again.
A replica or a command of 0.2.0 behaves as before, so the first refusal stays.

**Tests.** The stories in `prepared_overrides.rs`, and `an_override_whose_command_is_gone_lapses` on real processes. The simulator's random operator still gives the older order, which needs no confirmation.

An independent test of this fix found that 0.2.0 could not read a folder with a confirmation in it. That is now noted only from format 10.
