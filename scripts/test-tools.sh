#!/bin/sh
# Installs the Python programs that the gateway's tests use into target/test-tools, unless they are there.
set -eu
cd "$(dirname "$0")/.."
wanted=crates/cli/tests/http/requirements.txt
tools=target/test-tools

# Tests run side by side, and each of them calls this.
mkdir -p target
exec 9>"$tools.lock"
flock 9

cmp -s "$wanted" "$tools/requirements.txt" && exit
python3 -m venv --clear "$tools"
"$tools/bin/pip" install --quiet --disable-pip-version-check --requirement "$wanted"
cp "$wanted" "$tools/requirements.txt"
