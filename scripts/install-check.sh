#!/usr/bin/env bash
# install-check.sh [COMMIT]: installs a commit outside the checkout, from its packed crates and from a git URL, and has
# each binary run the devnet and carry a block across four nodes. It builds twice, and deletes what it has built.
set -euo pipefail
repository=$(git -C "$(dirname "$0")" rev-parse --path-format=absolute --git-common-dir)
commit=$(git -C "$(dirname "$0")" rev-parse "${1:-HEAD}")
work=$(mktemp -d) nodes=()
trap 'kill "${nodes[@]}" 2>/dev/null || true; wait; rm -rf "$work"' EXIT
cd "$work"
# The two builds share their dependencies.
export CARGO_TARGET_DIR=$work/target

git clone --quiet --no-checkout "$repository" clone
git -C clone checkout --quiet -B installed "$commit"

install_from_git() { cargo install --quiet --locked --root git --git "file://$work/clone" rhizome-cli; }

# No registry has the crates, so the command's package finds the other packages through patches.
install_from_package() {
    (cd clone && cargo package --quiet --workspace --locked --no-verify)
    local patches=() crate name
    for crate in target/package/*.crate; do
        name=$(basename "${crate%-*}")
        mkdir -p "crates/$name"
        tar -xzf "$crate" -C "crates/$name" --strip-components 1
        ls "crates/$name"/{LICENSE-APACHE,LICENSE-MIT,README.md} >/dev/null
        [ "$name" = rhizome-cli ] || patches+=(--config "patch.crates-io.$name.path='$work/crates/$name'")
    done
    cargo install --quiet --locked --root package --path crates/rhizome-cli "${patches[@]}"
}

retry() {
    for _ in {1..30}; do "$@" 2>/dev/null && return; sleep 1; done
    "$@"
}

carry_a_block() {
    local host=127.$((RANDOM % 100 + 130)).$((RANDOM % 256)).1
    printf "$host:%s\n" 27400 27401 27402 27403 >addresses
    bin/rhizome init --dir net --addresses addresses >/dev/null
    for node in 0 1 2 3; do
        bin/rhizome run --config net/node-$node/rhizome.toml --log error &
        nodes+=($!)
    done
    head -c 8388608 /dev/urandom >block
    retry bin/rhizome publish block --height 1 --config net/node-0/rhizome.toml
    retry bin/rhizome get 1 --out copy --config net/node-3/rhizome.toml
    cmp block copy
    kill "${nodes[@]}"
    wait "${nodes[@]}"
    nodes=()
}

for source in package git; do
    "install_from_$source"
    cd "$source"
    carry_a_block
    bin/rhizome devnet
    echo "passed: $(bin/rhizome --version) of ${commit::8}, from the $source, after $SECONDS s"
    cd ..
done
