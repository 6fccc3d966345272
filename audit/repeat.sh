#!/bin/bash
# repeat.sh BINARY OUT: the most telling part of the check of the promises, in about 35 minutes on 8 cores. Needs root.
# Run it under `taskset -c` with your cores. It prints OUT/summary.txt, and exits with 1 if anything broke or did not run.
#   STAGES="1 3"  only these stages (default 0 to 7 and `chains`, of which 0 changes the witnesses; stage 8, `producers` and `lines`, takes 7 minutes more, and stage 9 another 8)
#   OLD=DIR       has the older releases rhizome-77b282c, rhizome-d93c17f and rhizome-0.3.0; upgrades from those that it lacks are left out
#   EMBEDDER=FILE audit/embedder built from the same code; `embedded` is left out without it
# Disks are a tmpfs of each run's own, up to 16 GiB of memory; power.py brings its own. Runs whose times are judged closely go alone.
[ $# = 2 ] || { sed -n 2,7p "$0"; exit 2; }
mkdir -p "$2/mnt"
export BINARY=$(realpath "$1") OUT=$(realpath "$2") AUDIT=$(dirname "$(realpath "$0")")

play() {  # play NAME PROGRAMME [ARGUMENT...]
    unshare -nm sh -c 'ip link set lo up && mount -t tmpfs -o size=20g disks "$OUT/mnt" && exec "$@"' - \
        timeout 480 python3 "$AUDIT/run.py" "$2" "$BINARY" "$OUT/$1" --disks "$OUT/mnt" "${@:3}" > "$OUT/$1.log" 2>&1
    python3 "$AUDIT/check.py" "$OUT/$1" > "$OUT/$1.txt" 2>&1
}
together() { for name; do play "$name" "$name" & done; wait; }
power() {
    (timeout 200 python3 "$AUDIT/power.py" "$BINARY" soak --seed 1 --seconds 90 --producers 3 && echo "soak: held" || echo "soak: BROKE") > "$OUT/soak.txt" 2>&1 &
    (cd "$AUDIT" && python3 -c 'import power_cases; print(*power_cases.CASES, sep="\n")') |
        xargs -P 7 -I{} sh -c 'timeout 200 python3 "$AUDIT/power.py" "$BINARY" {} 2>&1 | grep -E "^{}( [(][0-9]+ s[)])?: " | sed -E "s/ [(][0-9]+ s[)]:/:/" | grep . || echo "{}: BROKE: it did not run to its end"' > "$OUT/power.txt"
    wait
}
migrate() { [ ! -x "$OLD/rhizome-$2" ] || play "migration-$1" migration --previous "$OLD/rhizome-$2"; }
offices() {
    for name in stake_confirms newcomers_on_an_island changes_one_after_another page_on_validators upgrade_beside_a_lost_block; do
        [[ $name = upgrade_* && ! -x $OLD/rhizome-0.3.0 ]] || OLD=$(realpath "$OLD/rhizome-0.3.0") python3 -B "$AUDIT/stakes.py" "$BINARY" $name
    done > "$OUT/stakes.txt" 2>&1 &
    python3 -B "$AUDIT/offices.py" "$BINARY" "$OUT/offices" > "$OUT/offices.txt" 2>&1
    wait
}

for stage in ${STAGES:-0 chains 1 2 3 4 5 6 7}; do
    echo "$(date +%T) stage $stage" >&2
    case $stage in
        0) offices ;;
        chains) python3 -B "$AUDIT/chains.py" "$BINARY" "$OUT/chains" > "$OUT/chains.txt" 2>&1 ;;
        1) together amnesia zeroes receipts chores terms trusting ;;
        2) power ;;
        3) together storm turnsuntold marathon ;;
        4) together returns islands ;;
        5) together clocks & (together ceilings; together strangers) &
           (migrate 0.2.0 77b282c; migrate d93c17f d93c17f; migrate 0.3.0 0.3.0) &
           [ -z "$EMBEDDER" ] || together embedded; wait ;;
        6) together faults ;;
        7) together paths ;;
        8) together producers; together lines ;;
        9) together marooned squeeze bridges passover; together hangups; together rush ;;
    esac
done

cd "$OUT"; rmdir mnt; rm -f summary.txt
summary=$(for file in *.txt; do
    broken=$(sed -nE 's/^([a-z_0-9]+):? +BROKE.*/\1/p; s/^([a-z_0-9]+): (broke, as expected|HELD, so).*/\1(\2)/p; s/^Traceback.*/DID-NOT-RUN/p' "$file" | xargs)
    printf '%-20s %s\n' "${file%.txt}" "${broken:+BROKEN: }${broken:-held}"
done)
echo "$summary" | tee summary.txt
! grep -q BROKEN summary.txt
