#!/usr/bin/env bash
# Builds target/guided/rhizome with profile-guided optimisation, trained on a devnet. A relay then takes about 4 % less
# CPU. It is not the usual build because it compiles everything twice. See journal/work-by-the-run.md.
#
# It needs the llvm-profdata of rustc's own LLVM: `rustup component add llvm-tools`, or its path in LLVM_PROFDATA.
set -euo pipefail
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
if ! command -v "$profdata" > /dev/null; then
  echo "$profdata is missing; run \`rustup component add llvm-tools\`" >&2
  exit 2
fi
out=$PWD/target/guided
built=$out/$host/release/rhizome

# With --target, build scripts are not instrumented.
build() {
  RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --release --locked -p rhizome-cli --target "$host" --target-dir "$out"
}

# A process writes its counts only as it exits, and a devnet kills its nodes. So `train` stops them first.
train() {
  local log=$out/$1.log devnet nodes
  : > "$log"
  RHIZOME_KERNEL=$1 "$built" devnet --nodes 8 --blocks 6 --loss 0.3 >> "$log" 2>&1 &
  devnet=$!
  until grep -Eq '^block +5:' "$log"; do
    kill -0 "$devnet" 2> /dev/null || { cat "$log" >&2; exit 1; }
    sleep 0.1
  done
  kill -STOP "$devnet"
  mapfile -t nodes < <(pgrep -P "$devnet" -x rhizome)
  kill "${nodes[@]}"
  while pgrep -P "$devnet" -x rhizome --runstates R,S,D > /dev/null; do sleep 0.1; done
  kill -KILL "$devnet"
  wait "$devnet" 2> /dev/null || true
}

build "-Cprofile-generate=$out/counts"
rm -rf "$out/counts"
# Code that the training never runs is optimised for size, so each vector kernel gets a turn.
train ifma
train avx2
"$profdata" merge -o "$out/merged.profdata" "$out/counts"
build "-Cprofile-use=$out/merged.profdata"
cp "$built" "$out/rhizome"
echo "Built $out/rhizome"
