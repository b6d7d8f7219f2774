# Two nearly full archives stopped every single

An independent test of storage found it. With two archives' volumes 96% full, a healthy ledger refused 33 of 33 singles as overloaded. With those archives dead, or on 0.2.0, all landed within 1 s.

A group refused all new transactions once most of its archives were short of room, to keep them running. But a single needs no archives, and is promised within 2 s.

A ledger now refuses singles only for its own replicas' disks. Bundles are refused as before. The cost is that singles can fill the archives, which then stop. The gateways keep the tail meanwhile, as in any outage of the archives, and the operator has to enlarge those volumes.

`a_group_whose_archives_are_nearly_full_does_the_same_but_takes_singles` shows it. It used to demand that a single be refused, and now demands that of a bundle.
