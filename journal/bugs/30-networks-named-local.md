# Every unnamed network was named `local`

Found by: a review of the gateway and the clients.

**How it showed.** Two networks were made by `init`, with other keys and another issuer. Alice paid 1,000 on one. A stranger copied the bundle from its public block to the other, and got her 1,000 there.

**The cause.** The name is all that binds a signature to a network, and the default name was the same for all.

**The fix.** `init` draws a name of 64 random bits in place of `local`, and prints it. `up`, `demo` and `init --scenario` keep `local`: anyone can work out their issuer's key, so their money is worth nothing.

**The test.** `e2e/edge/replay.test.mjs`, on two real networks.

**What it cost.** Nothing for a client, which asks `sb_getNetwork` for the name. A network that was already made keeps its name, and two that an operator gives one name still share signatures.

**An independent attempt to break it** made two networks with the name in `deploy/example.toml`, as a rehearsal and the real one would be. That was `tidewell`, so the theft worked again.
The example now has `init` draw the name, and the same test file shows it.
