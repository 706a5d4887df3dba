#!/bin/sh
# Packs what `make optimised wheel` built into dist/: a tarball, a Debian package, a wheel, and their checksums.
set -eu
cd "$(dirname "$0")/.."
umask 022

version=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
name=ledgerline-$version-$(uname -m)-linux
work=$PWD/target/dist
tree=$work/$name
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct 2>/dev/null || date +%s)

# The licences of the crates that the programs are made from, and of the C and C++ in them.
notices() {
    cargo metadata --locked --format-version 1 --filter-platform "$(rustc --print host-tuple)" |
        jq -r '.packages[] | select(.source) | "\(.name) \(.version) \(.manifest_path)"' |
        while read -r crate release manifest; do
            printf '\n==== %s %s ====\n\n' "$crate" "$release"
            find "${manifest%/*}" -maxdepth 2 -type f \( -iname 'licen[cs]e*' -o -name 'NOTICE*' \) |
                sort | xargs -r -d '\n' cat
        done
}

# The same tree serves under /usr and under /usr/local.
lay_out() {
    shared=$tree/share/ledgerline
    install -D -t "$tree/bin" target/release/ledgerline target/release/ledgerline-replica
    # The symbols stay, so that a backtrace can be read.
    strip --strip-debug "$tree"/bin/*
    install -D -m 644 -t "$tree/lib/systemd/system" deploy/*.service
    install -D -m 644 -t "$shared/samples" harbor/x12/samples/*
    install -D -m 644 -t "$shared/examples" harbor/python/examples/*.*
    # The manual, the files that its commands read, and whatever its links lead to.
    scripts/linked-files.py README.md ARCHITECTURE.md CHANGELOG.md SECURITY.md LICENSE docs deploy \
        harbor/README.md harbor/docs harbor/mirror/*.sql harbor/claims/tables.toml >"$work/manual"
    xargs -d '\n' cp --parents -t "$shared" <"$work/manual"
    notices >"$shared/THIRD-PARTY-LICENSES"
    mkdir -p "$tree/share/bash-completion/completions"
    "$tree/bin/ledgerline" completions bash >"$tree/share/bash-completion/completions/ledgerline"
    chmod -R u=rwX,go=rX "$tree"
}

tarball() {
    tar --create --directory "$work" --sort=name --owner=0 --group=0 --numeric-owner \
        --mtime="@$SOURCE_DATE_EPOCH" --gzip --file "dist/$name.tar.gz" "$name"
}

debian_package() {
    root=$work/debian/ledgerline
    mkdir -p "$root/DEBIAN"
    cp -R "$tree" "$root/usr"
    install -D -m 644 -t "$root/usr/share/doc/ledgerline" deploy/debian/copyright
    gzip -9n <CHANGELOG.md >"$root/usr/share/doc/ledgerline/changelog.gz"
    install -t "$root/DEBIAN" deploy/debian/postinst deploy/debian/prerm deploy/debian/postrm
    (cd "$root" && find usr -type f | sort | xargs -d '\n' md5sum >DEBIAN/md5sums)
    libraries=$(cd "$work" && touch debian/control && dpkg-shlibdeps -O "$root"/usr/bin/*)
    sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$(dpkg --print-architecture)/" \
        -e "s/@LIBRARIES@/${libraries#*=}/" -e "s/@SIZE@/$(du -sk "$root/usr" | cut -f 1)/" \
        deploy/debian/control >"$root/DEBIAN/control"
    SOURCE_DATE_EPOCH=$SOURCE_DATE_EPOCH dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" dist >/dev/null
}

rm -rf dist "$work"
mkdir -p dist "$tree"
lay_out
tarball
debian_package
cp target/wheel/*.whl dist
rm -r "$work"
(cd dist && sha256sum ledgerline* >SHA256SUMS)
ls dist/*
