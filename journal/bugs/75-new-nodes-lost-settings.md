# A new node lost its group's settings

**Found by** an independent test of the operator's changes. After `replace-replica`, denied payments landed while the new replica led. A replaced gateway served without TLS and `trusted_proxies`.

**Cause.** Every new config was written with the defaults, and the old one had been discarded by then.

**Fix.** When a change is saved, the settings of the replaced node, or of a peer, are set aside in `operator/inherited/` until the new config is written. `grow`, `override` and `write-node` take the same path.
`restore` had the same mistake for a node that had no config yet in the backup, and now gives it its group's settings.

**Cost.** A change is refused while a config of that group in `hosts/` cannot be read. An edit that was made only on a host, and not in `hosts/` as the manual asks, is still not seen.

**Tests.** The three in `operations/settings.rs`.
