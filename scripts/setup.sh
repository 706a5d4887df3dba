#!/bin/sh
# Installs whatever this machine lacks to build Ledgerline, with --dist to pack it too, and with
# --test to run its tests as well.
# It changes nothing, and takes no time, when nothing is missing.
set -eu
cd "$(dirname "$0")/.."
PATH="$PATH:$HOME/.cargo/bin"

has() { command -v "$1" >/dev/null 2>&1; }

fail() {
    echo "setup: $*" >&2
    exit 1
}

as_root() {
    if [ "$(id -u)" = 0 ]; then
        "$@"
    elif has sudo; then
        sudo "$@"
    else
        fail "run this as root first: $*"
    fi
}

# RocksDB's bindings are generated with libclang, which is looked for in these places.
has_libclang() {
    [ -n "${LIBCLANG_PATH:-}" ] && return
    for library in /usr/lib/llvm*/lib/libclang.so /usr/lib*/libclang.so /usr/local/lib/libclang.so; do
        [ -e "$library" ] && return
    done
    return 1
}

# The tests start a server of their own. Debian keeps its programs off the path.
has_postgresql() {
    has initdb || ls /usr/lib/postgresql/*/bin/initdb >/dev/null 2>&1
}

install_packages() {
    has apt-get || fail "please install this system's equivalents of: $*"
    echo "setup: installing $*"
    as_root apt-get update -qq
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$@"
}

has_new_enough_rust() {
    found=$(rustc --version 2>/dev/null | cut -d ' ' -f 2)
    [ -n "$found" ] && printf '%s\n' "$rust_version" "$found" | sort --check=quiet --version-sort
}

[ "$(uname -s)" = Linux ] || fail "Ledgerline runs on Linux. Use a container or a virtual machine."

testing=false packing=false
[ "${1:-}" = --test ] && testing=true packing=true
[ "${1:-}" = --dist ] && packing=true
rust_version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)

set --
has c++ || set -- "$@" build-essential
has_libclang || set -- "$@" libclang-dev
! $testing || has go || set -- "$@" golang-go
for program in curl npm openssl sqlite3 strace; do
    ! $testing || has $program || set -- "$@" $program
done
! $testing || has xz || set -- "$@" xz-utils
! $testing || has_postgresql || set -- "$@" postgresql
! $testing || has /usr/sbin/pgbouncer || set -- "$@" pgbouncer
! $testing || has "${CHROMIUM:-chromium}" || set -- "$@" chromium fonts-liberation
! $packing || has jq || set -- "$@" jq
! $packing || has dpkg-shlibdeps || set -- "$@" dpkg-dev
! $packing || python3 -c 'import ensurepip' 2>/dev/null || set -- "$@" python3-venv
has rustc || has rustup || set -- "$@" rustup
[ $# = 0 ] || install_packages ca-certificates "$@"

# test-tools.sh unpacks Debian's Prometheus, which takes the lists of packages.
if $testing && ! has promtool && [ ! -e target/prometheus/installed ]; then
    has apt-get || fail "please install prometheus and promtool"
    apt-cache show prometheus >/dev/null 2>&1 || as_root apt-get update -qq
fi

if ! has_new_enough_rust; then
    has rustup || fail "Rust $rust_version or later is needed: see https://rustup.rs"
    # For this folder only, so that other projects keep the toolchain that they have.
    rustup toolchain install "$rust_version" --profile minimal
    rustup override set "$rust_version"
fi

if $testing && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
    has rustup || fail "please install rustfmt and clippy"
    rustup component add rustfmt clippy
fi
