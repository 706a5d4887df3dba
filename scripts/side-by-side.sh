#!/bin/bash
# Runs commands side by side, says how long each took, and fails if any of them fails:
#
#   scripts/side-by-side.sh NAME COMMAND [NAME COMMAND]...
#
# The first command prints as it runs. Each of the others prints all at once after that, so that no two are mixed.
# A machine with few cores has none to spare, so there they run one after another.
set -u
CORES_NEEDED=16

logs=$(mktemp -d)
trap 'rm -r "$logs"' EXIT

run() {
    local began=$SECONDS verdict=ok
    echo "==== $1 ===="
    bash -c "$2" </dev/null || verdict=FAILED
    printf '%-7s %5d s  %s\n' $verdict $((SECONDS - began)) "$1" >"$logs/$1.verdict"
}

names=() commands=()
while [ $# -gt 0 ]; do
    names+=("$1") commands+=("$2")
    shift 2
done

if [ "$(nproc)" -lt $CORES_NEEDED ]; then
    for at in "${!names[@]}"; do run "${names[at]}" "${commands[at]}"; done
else
    jobs=()
    for ((at = 1; at < ${#names[@]}; at++)); do
        # A shell's background jobs ignore Ctrl-C, unless they are told otherwise.
        (trap - INT && run "${names[at]}" "${commands[at]}") >"$logs/$at.log" 2>&1 &
        jobs[at]=$!
    done
    run "${names[0]}" "${commands[0]}"
    for at in "${!jobs[@]}"; do
        wait "${jobs[at]}"
        cat "$logs/$at.log"
    done
fi

echo
status=0
for name in "${names[@]}"; do
    cat "$logs/$name.verdict" && grep -q ^ok "$logs/$name.verdict" || status=1
done
exit $status
