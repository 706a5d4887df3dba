#!/bin/sh
# Installs a set of programs that others wrote into target/SET, unless it is there already:
#   test-tools   the Python programs that the tests use. This is the default
#   dist-tools   maturin, which builds the wheel
#   issuer       an OpenID Connect issuer, for Node
#   prometheus   Prometheus and promtool
set -eu
cd "$(dirname "$0")/.."
set=${1:-test-tools}
tools=target/$set
issuer=crates/cli/tests/common/issuer

install_python() {
    python3 -m venv "$tools"
    echo "$wanted" >"$tools/requirements.txt"
    "$tools/bin/pip" install --quiet --disable-pip-version-check --requirement "$tools/requirements.txt"
}

install_issuer() {
    cp $issuer/package.json $issuer/package-lock.json "$tools"
    (cd "$tools" && npm ci --silent --ignore-scripts --no-audit --no-fund)
}

# Debian's packages are only unpacked, since installing them would start a server.
install_prometheus() {
    mkdir "$tools/bin"
    for program in prometheus promtool; do
        if ! found=$(command -v $program); then
            found=$PWD/$tools/usr/bin/$program
            [ -x "$found" ] || (cd "$tools" && apt-get download -qq $program && dpkg-deb -x ${program}_*.deb .)
        fi
        ln -s "$found" "$tools/bin"
    done
}

case $set in
    test-tools) install=install_python wanted=$(cat crates/cli/tests/members/http/requirements.txt python/tests/requirements.txt) ;;
    dist-tools) install=install_python wanted=$(sed -n 's/^requires = \["\(.*\)"\]/\1/p' python/pyproject.toml) ;;
    issuer) install=install_issuer wanted=$(cat $issuer/package-lock.json) ;;
    prometheus) install=install_prometheus wanted=any ;;
    *) echo "$0: there is no set called $set" >&2 && exit 2 ;;
esac

# Tests run side by side, and each of them calls this.
mkdir -p target
exec 9>"$tools.lock"
flock 9

[ "$wanted" = "$(cat "$tools/installed" 2>/dev/null)" ] && exit
rm -rf "$tools"
mkdir "$tools"
$install
echo "$wanted" >"$tools/installed"
