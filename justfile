# Common tasks, for https://just.systems. Each is a plain command that also works without it.

[private]
default:
    @just --list --unsorted

# Run a mesh of real nodes on this machine, and judge the promises
devnet *args:
    cargo run --release -- devnet {{ args }}

# Run the same in virtual time
sim *args:
    cargo run --release -- sim {{ args }}

# Run the tests (needs cargo-nextest); `just test --run-ignored only` plays the long simulations
test *args:
    cargo nextest run --workspace {{ args }}

# Check formatting and lints
lint:
    cargo fmt --all --check
    cargo clippy --workspace --all-targets --locked -- -D warnings

# Check the Python files (needs ruff and mypy)
lint-python:
    .ci/python

# Run everything that must pass before a change lands
ci:
    .ci/run

# Play the benchmarks, and write their figures into docs/testing.md and the README (needs root and Python 3.11)
benchmarks *args:
    cargo build --release --locked
    cd baselines && cargo build --release --locked
    scripts/benchmarks.py {{ args }}

# Test the harness of the other systems (needs sudo, TUN, TBF and BBR, and an idle machine)
[env("CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER", "sudo")]
rivals:
    cd baselines && cargo test --release --locked -- --include-ignored

# Build the Debian package into target/debian (needs cargo-deb)
deb:
    cargo deb -p rhizome-cli --locked

# Pack every crate as for publishing, and build each from its package
package:
    @# Cargo caches the packed crates by version and target folder, and would build against an earlier commit's.
    cargo package --workspace --locked --target-dir "target/package-$(git rev-parse --short HEAD)"

# Check the dependencies' advisories, licences and sources (needs cargo-deny)
deny *checks:
    cargo deny --locked check {{ checks }}

# Test the codec's unsafe kernels under AddressSanitizer (needs nightly Rust)
sanitize:
    RUSTFLAGS=-Zsanitizer=address cargo +nightly test -p rhizome-codec --lib --tests --locked --target x86_64-unknown-linux-gnu

# Deliver a large block in the debug build of a program that embeds a node, which has no optimisation
unoptimised:
    cargo test -p rhizome-node --no-default-features --test embedded --locked --config profile.dev.opt-level=0 a_large_block

# Build for 64-bit ARM and test the portable kernel (needs the Rust target, gcc-aarch64-linux-gnu and qemu-user)
[env("CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER", "aarch64-linux-gnu-gcc")]
[env("CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER", "qemu-aarch64 -L /usr/aarch64-linux-gnu")]
arm:
    cargo build -p rhizome-cli --no-default-features --locked --target aarch64-unknown-linux-gnu
    cargo test -p rhizome-codec --lib --tests --locked --target aarch64-unknown-linux-gnu
