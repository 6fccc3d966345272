#!/usr/bin/env bash
# Mutation testing of the code that the safety promises rest on. Needs `cargo install cargo-mutants`.
#
#   scripts/mutants.sh PART quick [options of cargo-mutants, such as -j 8]
#   scripts/mutants.sh PART slow  [...]
#
# PART is codec, link, search, store, verify or trust. `quick` tries every mutant against tests that take a
# few seconds, and `slow` tries those that survived it against slower ones. What is left is listed in
# target/mutants.PART/mutants.out/missed.txt, and journal/mutations.md explains the known survivors.
# `--in-diff FILE` keeps to the lines that a diff adds, and `--shard 0/4` to a quarter of the mutants.
set -euo pipefail
cd "$(dirname "$0")/.."

part=${1:?which part?} pass=${2:?quick or slow?}
shift 2
case $part in
  codec) package=rhizome-codec files='crates/rhizome-codec/src/{verify,commit}.rs' ;;
  link) package=rhizome-link files='crates/rhizome-link/src/**/*.rs' ;;
  search) package=rhizome-lab files='crates/rhizome-mesh/src/search/*.rs' ;;
  store) package=rhizome-store files='crates/rhizome-store/src/*.rs' ;;
  verify) package=rhizome-lab files='crates/rhizome-multicast/src/{verify,job}/*.rs' ;;
  trust) package=rhizome-lab files='crates/rhizome-neighbours/src/score.rs' ;;
  *) echo "there is no part '$part'" >&2 && exit 2 ;;
esac
# Which test programs to build, and which of their tests to run.
case $part-$pass in
  codec-quick) targets=(--lib --test=codec) tests=(verify:: forgeries:: bad_input::) ;;
  codec-slow) targets=(--lib --test=codec) tests=() ;;
  link-quick) targets=(--lib --test=link) tests=() ;;
  link-slow) package=rhizome-overlay targets=(--test=overlay) tests=() ;;
  search-quick) package=rhizome-mesh targets=(--lib) tests=(search::) ;;
  search-slow) targets=(--test=fuzz) tests=(by_hash::) ;;
  store-quick) targets=(--lib) tests=(--skip=at_any_point) ;;
  store-slow) targets=(--lib) tests=() ;;
  verify-quick) package=rhizome-multicast targets=(--lib) tests=(verify::) ;;
  trust-quick) package=rhizome-neighbours targets=(--lib) tests=(score::) ;;
  verify-slow | trust-slow) targets=(--test=verification) tests=() ;;
  *) echo "there is no pass '$pass'" >&2 && exit 2 ;;
esac
[[ $pass == slow ]] && set -- --iterate "$@"

mkdir -p target
# A job's `work` is only what the simulator charges for it.
exec cargo mutants --workspace --file "$files" --exclude-re 'Debug for|::work\b' \
  --profile mutants --output "target/mutants.$part" --test-package $package --cargo-arg=--package=$package \
  "${targets[@]/#/--cargo-arg=}" "$@" -- -- "${tests[@]}"
