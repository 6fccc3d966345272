#!/usr/bin/env bash
# make.sh DIR BINARY [LATER_BINARY]: runs two nodes of a build, and keeps their keys and data in DIR.
#
# The nodes deliver the blocks "block 1" to "block 6", and keep the last four. A later binary then opens the
# directories once. The folders here came from these commits:
#   1: 299696c8   3: b20fbf1   4: 58de0dd9   5: d93c17f   6: 9de79311   7: 6785ae70   8: 77238ca7
#   9: 970251a5   10: becc1b65   11: the one that added it   5-6: d93c17f, then 9de79311
set -euo pipefail
out=$1 work=$(mktemp -d) pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true; rm -rf "$work"' EXIT

start() {
    for node in 0 1; do
        "$1" run --config "$work/node-$node/rhizome.toml" 2>>"$work/log" &
        pids[node]=$!
    done
    for node in 0 1; do ask "127.0.0.1:2790$node/readyz"; done
}
stop() { sleep 3; kill "${pids[@]}"; wait; }
ask() { curl -sf -o /dev/null --retry 30 --retry-delay 1 --retry-all-errors "$@"; }

printf '127.0.0.1:2790%s\n' 0 1 >"$work/addresses"
"$2" init --dir "$work" --addresses "$work/addresses" --network old >/dev/null
sed -i '1i retain_blocks = 4' "$work"/node-*/rhizome.toml
start "$2"
token=$(cat "$work/node-0/data/api-token" 2>/dev/null || true)
for height in 1 2 3 4 5 6; do
    ask -X PUT -H "Authorization: Bearer $token" --data-binary "block $height" "127.0.0.1:27900/v1/blocks/$height"
    ask "127.0.0.1:27901/v1/blocks/$height"
    sleep 2
done
stop
if [ $# = 3 ]; then start "$3"; stop; fi

for node in 0 1; do
    from=$work/node-$node to=$out/$node
    mkdir -p "$to"
    cp -r "$from/node.key" "$from/data/blocks" "$to"
    # The mirror is the same, and the rest of the log is zeros.
    head -c 16384 "$from/data/deliveries.log" >"$to/deliveries"
done
