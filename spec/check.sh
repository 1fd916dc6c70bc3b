#!/bin/sh
# Searches every state of the ledger's model. Usage: check.sh holds|fails NAME[=VALUE]...
# `holds` passes only after a complete search without a counterexample; `fails` only after one to agreement.
set -eu

expected=$1
shift
model=$(dirname "$(realpath "$0")")/ledger.pml
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cd "$folder"

# shellcheck disable=SC2046  # One word for each definition.
spin $(printf -- '-D%s ' "$@") -a "$model"
# Every step touches shared state, so partial-order reduction would only cost time.
cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM="${MEMORY_MB:-3000}" -o pan pan.c
./pan -n -m100000 -w24 >report || true
grep -E '^pan|^error|errors:|states, stored|actual memory' report

case $expected in
holds) grep -q 'errors: 0' report && ! grep -qE 'not completed|depth too small|MEMLIM|out of memory' report ;;
fails) grep -q 'assertion violated.*decided' report ;;
*) exit 2 ;;
esac
