#!/bin/sh
# Raises the system's limits on socket buffers to what a node asks for, now and at each boot. It lowers none.
# 4 MiB is a tenth of a second at 300 Mbit/s, so that a node loses no packets when it loses the CPU.
#
# Run it as root. An argument names another root directory.
set -eu
root=${1:-} wanted=4194304

# The name sorts first, so that any other file's limits win at boot.
file=$root/etc/sysctl.d/00-rhizome.conf
for limit in rmem_max wmem_max; do
    if [ "$(cat "$root/proc/sys/net/core/$limit")" -lt $wanted ]; then
        echo $wanted >"$root/proc/sys/net/core/$limit"
        mkdir -p "${file%/*}"
        grep -qs "$limit" "$file" || echo "net.core.$limit = $wanted" >>"$file"
    fi
done
