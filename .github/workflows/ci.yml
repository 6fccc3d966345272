name: CI

on:
  push:
    branches: [main]
  pull_request:
  # New advisories appear without any change here.
  schedule:
    - cron: "0 5 * * 1"

permissions:
  contents: read

jobs:
  ci:
    runs-on: ubuntu-24.04
    timeout-minutes: 240
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install 1.95 --profile minimal --component clippy,rustfmt && rustup default 1.95
      # As root, so that it can install its tools and play the disk faults. With CI=true a skipped step fails.
      - run: sudo env "PATH=$PATH" "HOME=$HOME" CI=true .ci/run

  # The tasks of the justfile that need more than Rust and a C compiler, or are needed only for a release.
  task:
    name: ${{ matrix.task }}
    runs-on: ubuntu-24.04
    timeout-minutes: 60
    strategy:
      fail-fast: false
      matrix:
        include:
          - task: package
            setup: "true"
          - task: unoptimised
            setup: "true"
          - task: rivals
            setup: sudo modprobe tcp_bbr
          - task: deb
            setup: cargo install --locked cargo-deb
          - task: deny
            setup: cargo install --locked cargo-deny
          - task: sanitize
            setup: rustup toolchain install nightly --profile minimal
          - task: arm
            setup: >-
              rustup target add aarch64-unknown-linux-gnu &&
              sudo apt-get update &&
              sudo apt-get install -y gcc-aarch64-linux-gnu libc6-dev-arm64-cross qemu-user
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install 1.95 --profile minimal && rustup default 1.95
      - run: pipx install rust-just
      - run: ${{ matrix.setup }}
      - run: just ${{ matrix.task }}
