# A power cut could have lost a new key's name

Found by: an independent tester of the clients, with `strace`. No loss was seen.

**Cause.** `key new` synced the file and not its folder. `init` and `admin` synced each file and its folder, but not the folders above
that they had just created, such as `operator/`, which holds the authority and every group's key. A node did the same above its data directory.

**Fix.** `key new` syncs the folder before it prints the address. Whatever creates folders for a node's or the operator's files syncs the parent of each.

**Tests.** `crates/app/cli/tests/operations/syncs.rs` traces `key new` and `init`. It runs on Linux, and fails there without `strace`, which `scripts/test` installs or asks for.

**Cost.** One sync for each new folder.

**Left as it is.** Reports and records of runs are not synced, nor are the folder of `up` and its `founded` marker. Without the marker, `up` refuses the folder.
