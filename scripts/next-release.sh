#!/usr/bin/env bash
# Builds the command as a later release would be, and prints the binary's path. Beside this release's, it has a further
# version of the protocol, format of blocks and format of the data directory. Tests of upgrades run both.
set -euo pipefail
cd "$(dirname "$0")/.."

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")/next-release
cargo build --locked --profile next --target-dir "$target" --no-default-features --bin rhizome \
    -p rhizome-cli -p rhizome-codec -p rhizome-link -p rhizome-store \
    --features rhizome-codec/next-release,rhizome-link/next-release,rhizome-store/next-release
echo "$target/next/rhizome"
