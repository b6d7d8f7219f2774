# Packages, the metrics' library, and circles of imports

## The command is the root package

`cargo package` failed, for three reasons. The crates named each other by path with no version. Two included files from outside themselves: the live page, and
the contracts' bytecode. And `sb-replica`'s tests depend on two crates that depend on it. The files have moved into their crates, and those two
dependencies have no version, which leaves them out of the package.

That was not enough. A package keeps only its own manifest, so a command installed from one would have lost the workspace's release profile, and with it
the overflow checks.

| option | result |
| --- | --- |
| Repeat the profile in the command's own manifest | Cargo warns on every call that it is ignored, and the two can drift. |
| Move the command's code to `src/` at the root | It would be the only code outside `crates/`. |
| Make the root manifest the command's, with paths into `crates/app/cli` | Chosen. Its tests and benchmarks must be listed there by name. |

`cargo install --git` needs the package's name, since the repository has other binaries. `scripts/check-installs` installs both ways outside the checkout,
and runs the demo with each. It is not in CI: it makes two release builds.

## Metrics

The page of `/metrics` and the HTTP of the monitor port were written by hand. `hyper` now serves the port, and the `prometheus` crate writes the page.

`prometheus-client` was the first choice. It writes only OpenMetrics, which spells a bucket `le="100.0"` where 0.1.0 had `le="100"`. Prometheus 2 takes
those for different series, so users' queries would have broken for no gain. `prometheus` writes the older format.

Counting stays ours. It is a plain addition on the core thread, and the same histograms travel in a node's status, where reports subtract and merge them.

## Circles

The crates form no circle. Within them there were 19 sets of files that import each other. Twelve are gone, mostly by moving one type or constant down to
the file that needs it. These seven are left:

| where | files | what ties it |
| --- | --- | --- |
| `sim` | 25 | Not traced. |
| `gateway` | 19 | Methods of `Gateway` stand in the files of the types that it holds. |
| `replica` | 15 | `Message` and `Finished` list types that stand beside the code that sends them. |
| `node/rpc` | 13 | A session calls the bridge, and the bridge keeps the session until it has answered. |
| `replica`, `group` | 3 and 2 | The reader of format 8 uses today's types, and is called by them. |
| `store` | 2 | A manifest describes streams, and a stream opens from that description. |
