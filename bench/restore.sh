#!/usr/bin/env bash
# Times backups of a scenario's network under its load, and then the restore of the whole network, on loopback.
#
#   bench/restore.sh BINARY SCENARIO NEW_FOLDER [OPTIONS OF `superbuilder drive`...]
set -euo pipefail
sb=$(realpath "$1") scenario=$(realpath "$2")
mkdir "$3" && cd "$3" && shift 3
export SUPERBUILDER_OPERATOR=net/operator

running=()
start() { for host in net/hosts/*; do "$sb" host "$host" "$@" 2>>hosts.log & running+=($!); done; }
stop() { kill "${running[@]}" 2>/dev/null || true; wait; running=(); }
serve() {
  local deadline=$((SECONDS + 180))
  until "$sb" status >status.txt 2>&1; do ((SECONDS < deadline)) || return 1; sleep 0.2; done
}
timed() { local TIMEFORMAT="$1: %1R s (CPU %1U + %1S s)"; shift; time "$@"; }
back_up() { "$sb" backup safe | sed -n 1,2p; }
trap stop EXIT

{
  printf '[hosts]\nexpose = ["rpc", "monitor"]\n'
  for n in 1 2 3; do printf '[[host]]\nname = "h%s"\naddress = "127.33.4.%s"\n' $n $n; done
} >hosts.toml
gateways=$("$sb" init hosts.toml --out net --scenario "$scenario" --set seed=1 | sed -n 's/^gateways: //p' | tr ' ' ,)
start --found
timed "founded and serving" serve
"$sb" drive "$scenario" --set seed=1 --set duration_s=120 --gateway "$gateways" --record record "$@" >drive.log 2>&1 &
running+=($!)
for number in 1 2 3; do
  sleep 30
  timed "backup $number" back_up
done
stop
du -sh net safe
rm -r net

timed "laid out" "$sb" restore safe --out net --accept-data-loss >restore.txt
du -sh net
start
timed "serving" serve
