#!/bin/bash
# Runs the Rust tests, several programs at a time. `cargo test` runs one at a time, and most of
# those that start clusters spend their time waiting for epochs to be sealed.
set -euo pipefail
cd "$(dirname "$0")/.."

# No more tests run at once than there are cores, as with `cargo test`.
cores=$(nproc)
export RUST_TEST_THREADS=$((cores < 8 ? cores : 8))
jobs=$((cores / RUST_TEST_THREADS))

# A program's output is shown whole when it ends, so that it is not mixed with another's.
run() {
    local name=$1 folder=$2 program=$3 output passed verdict=ok
    SECONDS=0
    output=$(cd "$folder" && "$program" --quiet 2>&1) || verdict=FAILED
    if [ $verdict = FAILED ]; then
        echo "$output"
    fi
    passed=$(grep -o '[0-9]* passed' <<<"$output" | tail -1)
    printf '%-6s %4d s  %s: %s\n' $verdict $SECONDS "$name" "$passed"
    [ $verdict = ok ]
}
export -f run

# Three lines for each: its name, folder and file. Those on real processes are slowest, so they go first.
programs='map(select(.profile.test and .executable))
    | sort_by(.target.src_path | [(contains("/crates/cli/") | not), .])[]
    | (.manifest_path | rtrimstr("/Cargo.toml")) as $folder
    | (.target.src_path | ltrimstr($root + "/")), $folder, .executable'
listed=$(cargo test "$@" --no-run --message-format json-render-diagnostics |
    jq --slurp --raw-output --arg root "$(pwd -P)" "$programs")
[ -n "$listed" ]

status=0
xargs --delimiter '\n' --max-args 3 --max-procs "$jobs" bash -c 'run "$@"' run <<<"$listed" || status=1
cargo test "$@" --doc --quiet || status=1
exit $status
