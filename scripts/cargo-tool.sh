#!/bin/sh
# Runs a pinned version of a cargo subcommand, as in `scripts/cargo-tool.sh nextest run`. The first
# use builds it from the registry into the user's cache, where it replaces no other version.
set -eu

case $1 in
    deny) package=cargo-deny@0.22.3 ;;
    nextest) package=cargo-nextest@0.9.154 ;;
    *) echo "$0: there is no tool called $1" >&2 && exit 2 ;;
esac

root=${XDG_CACHE_HOME:-$HOME/.cache}/ledgerline/$package
# Without optimization they build several times sooner, and neither does much work itself.
[ -x "$root/bin/cargo-$1" ] ||
    cargo install --locked --debug --no-default-features --root "$root" "$package"
exec "$root/bin/cargo-$1" "$@"
