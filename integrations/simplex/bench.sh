#!/usr/bin/env bash
# The time between finalised blocks, with each validator in a network namespace of its own. Needs root, ip and tc.
#
#   [VALIDATORS=16 MBIT=300 ONE_WAY_MS=75 LOSS_PERCENT=0 TCP=cubic RUN_S=60] bench.sh CHAIN [VALIDATOR OPTIONS...]
#
# Every line is capped in both directions. Delay and loss hit each packet, of votes and blocks alike.
set -euo pipefail
chain=$(realpath "$1") && shift
count=${VALIDATORS:-16} mbit=${MBIT:-300} dir=$(mktemp -d) name=simplex$$
trap 'for space in hub $(seq "$count"); do ip netns del "$name-$space" || true; done; rm -rf "$dir"' EXIT

ip netns add "$name-hub"
ip -n "$name-hub" link add switch up type bridge
for i in $(seq "$count"); do
    ip netns add "$name-$i"
    # One segment at a time, or a whole burst would be lost or kept as one packet.
    ip -n "$name-hub" link add "port$i" up master switch type veth peer line netns "$name-$i"
    ip -n "$name-$i" link set line up gso_max_segs 1
    ip -n "$name-$i" address add "10.77.0.$i/24" dev line noprefixroute
    ip -n "$name-$i" route add 10.77.0.0/24 dev line congctl "${TCP:-cubic}"
    tc -n "$name-$i" qdisc add dev line root tbf rate "${mbit}mbit" burst 128k latency 50ms
    tc -n "$name-hub" qdisc add dev "port$i" root netem limit 10000 rate "${mbit}mbit" \
        delay "${ONE_WAY_MS:-75}ms" loss "${LOSS_PERCENT:-0}%"
done

addresses=$(seq -s , -f '10.77.0.%g:7400' "$count")
for i in $(seq "$count"); do
    # A validator ends with its standard input.
    sleep "${RUN_S:-60}" |
        ip netns exec "$name-$i" "$chain" validator --me $((i - 1)) --addresses "$addresses" --dir "$dir/$i" "$@" |
        while read -r line; do echo "$EPOCHREALTIME $line"; done >"$dir/$i.log" &
done
wait

# A block counts when the median validator has executed it.
cat "$dir"/*.log | awk '$2 == "block" { print $3 + 0, $1 }' | sort -k1,1n -k2,2n |
    awk -v median=$(((count + 1) / 2)) '
        ++seen[$1] == median { if (!blocks++) first = $2; last = $2 }
        END { if (blocks < 2) print blocks + 0, "blocks"; else printf "%d blocks, one every %.2f s\n", blocks, (last - first) / (blocks - 1) }'
