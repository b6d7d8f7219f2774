# Small faults of the operator's tools

Found by: a review of the nodes and the operator's tools, on real processes. The key that a refused command left: the second independent check, in its `commands` trial.

| how it showed | cause, and fix | test |
| --- | --- | --- |
| A host whose clock said 1970 was cut off, its admin port too | Certificates were valid from 1975, and now are from 1970. Those issued earlier keep the fault | `cargo test -p sb-node --test certificates` |
| `up` on an existing folder ignored `--ledgers` and the like | It now refuses an option that the network does not agree with | `up_does_not_ignore_a_shape…` |
| A new machine got the signing key of a group that it did not run | An override left the revoked replicas' keys in `hosts/`. Every save now removes such keys | `a_new_machine_gets_no_key…` |
| `init` wrote over `hosts/` once `operator/` had been moved to safety | It is refused | `init_writes_over_no_hosts_folder` |
| A refused `add-ledger` or `add-builder-group` left a key in `operator/groups/` (found by the independent check's trial `commands`) | The key was drawn first, and now is drawn after the last check | `a_mistyped_command_changes_nothing` |
| No alarm paged when all of a group was down, nor for a group of one or two voters | Such a group has no series, so `GatewaysHearNoLeader` asks the gateways. `GroupHasNoSpareReplica` needed a voter to be missing | `promtool test rules deploy/alerts.test.yml`, which CI does not run |
| A gateway's public port served `/metrics`, though the monitor port was kept on loopback | It no longer does | `pages_and_json_rpc_share_the_port…` |

**Cost.** Prometheus must scrape a gateway's monitor port, as it does every other node's.

**An independent attempt to break it** checked that the counters which the public port no longer serves are still tested on the monitor port, by `every_alert_watches_metrics…`.
A second one saw `a_mistyped_command_changes_nothing` fail with a ledger's key drawn first.

A third ran [commands that were killed at random](what-killed-commands-left.md), and found two more ways for a key to stay where it should not.
