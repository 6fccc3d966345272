# How `.ci/run` runs its steps side by side. Each step leaves NAME.log in $logs, and then NAME.passed, .failed or .skipped.
# shellcheck shell=bash

names=()

# step NAME [after OTHER]... COMMAND...
# Runs the command once the other steps, which come earlier, have passed. With $side_by_side it returns at once.
step() {
    names+=("$1")
    run_step "$@" </dev/null &
    "$side_by_side" || wait $!
}

run_step() {
    local began status
    name=$1
    shift
    # Later steps would wait for ever for one that left no mark.
    trap 'has_ended "$name" || touch "$logs/$name.failed"' EXIT
    while [ "$1" = after ]; do
        until has_ended "$2"; do sleep 0.2; done
        if [ -e "$logs/$2.failed" ]; then
            echo "It did not run, because $2 failed." >"$logs/$name.log"
            conclude "$name" failed "after $2"
            return
        fi
        shift 2
    done

    began=$SECONDS
    # Bash ignores `set -e` in a command whose status is tested, so this one's is only read.
    set +e
    TIMEFORMAT='%0R %0U %0S'
    { time { (set -e; "$@") >"$logs/$name.log" 2>&1; }; } 2>"$logs/$name.time"
    status=$?
    local wall user system times
    read -r wall user system < <(tail -n 1 "$logs/$name.time")
    times=$(printf 'began at %4d s, took %4d s and %5d s of CPU' "$began" "$wall" $((user + system)))
    if [ "$status" != 0 ]; then
        conclude "$name" failed "$times"
    elif [ -e "$logs/$name.lacks" ]; then
        conclude "$name" skipped "$(<"$logs/$name.lacks")"
    else
        conclude "$name" passed "$times"
    fi
}

has_ended() { [ -e "$logs/$1.passed" ] || [ -e "$logs/$1.failed" ] || [ -e "$logs/$1.skipped" ]; }

conclude() {
    printf '%-8s %-16s %s\n' "$2" "$1" "$3"
    touch "$logs/$1.$2"
}

# Ends a step that cannot run on this machine. In CI that is a failure.
skip() {
    echo "It needs $1." | tee "$logs/$name.lacks"
    [ "${CI:-}" != true ] || exit 1
    exit 0
}

# Waits for every step, and shows the logs of those that failed.
finish() {
    local name status=0
    wait
    for name in "${names[@]}"; do
        [ -e "$logs/$name.passed" ] || [ -e "$logs/$name.skipped" ] && continue
        status=1
        printf '\n===== %s failed: %s\n' "$name" "$logs/$name.log"
        grep -av '^ *\(PASS\|Compiling\|Checking\|Downloaded\) ' "$logs/$name.log" || true
    done
    return "$status"
}

# Each step gets a process group, so that an interrupted run can end all that the step has started.
set -m
trap 'for job in $(jobs -p); do kill -- "-$job" 2>/dev/null || true; done' EXIT
trap 'exit 130' INT TERM HUP
