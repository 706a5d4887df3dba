#!/bin/sh
# Installs the Python programs that the tests use into target/test-tools, unless they are there.
set -eu
cd "$(dirname "$0")/.."
wanted=$(cat crates/cli/tests/http/requirements.txt python/tests/requirements.txt)
tools=target/test-tools

# Tests run side by side, and each of them calls this.
mkdir -p target
exec 9>"$tools.lock"
flock 9

[ "$wanted" = "$(cat "$tools/requirements.txt" 2>/dev/null)" ] && exit
python3 -m venv --clear "$tools"
echo "$wanted" >"$tools/wanted.txt"
"$tools/bin/pip" install --quiet --disable-pip-version-check --requirement "$tools/wanted.txt"
mv "$tools/wanted.txt" "$tools/requirements.txt"
