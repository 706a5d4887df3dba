#!/bin/bash
# make-format6.sh OLD_LEDGERLINE ARCHIVE
#
# Runs a consortium of two shards on a `ledgerline` of disk format 6, takes it through the steps of the upgrade
# that need that build, and packs what is left. It takes two minutes. Its keys protect nothing.
#
#   charter.toml keys/ data/    as `ledgerline dev` lays them out. Version 2 adds m6, and version 3 has a new key for s0-2
#   data/s0-5                   was killed while a member was sending, and stayed down
#   data/s1-5                   has voted for one more transaction than its peers, after their last seal
#   backups/ mirror.db cursor   s1-1's backup, and m0's mirror and feed, from before the last claims
#   proofs/                     commit proofs of each kind, and receipts
#   seen/                       what the old build printed
#   stopped                     when it ended, in milliseconds
set -euo pipefail
old=$(realpath "$1") archive=$(realpath "$2") work=$(mktemp -d)
declare -A pids
trap 'kill -KILL $(jobs -p) 2> /dev/null; wait 2> /dev/null; rm -r "$work"' EXIT
mkdir "$work/consortium"; cd "$work/consortium"; mkdir keys data proofs seen
export LEDGERLINE_CHARTER=charter.toml
replicas=$(echo s{0,1}-{0..5})

soon() { for _ in $(seq 120); do "$@" > /dev/null 2>&1 && return; sleep 1; done; "$@"; }
replica() { exec "$old" replica "${@:2}" --charter charter.toml --key "keys/$1.key" --data "data/$1" 2>> "../$1.log"; }
start() { replica "$1" & pids[$1]=$!; }
stop() { for name in "${@:2}"; do kill "-$1" "${pids[$name]}"; wait "${pids[$name]}" 2> /dev/null || true; done; }
all_serve() { [ "$("$old" status | grep -c '6 of 6')" = 2 ]; }

outline() {
    echo 'threshold = 4'; echo 'regions = ["r0", "r1"]'; echo 'harbor = true'
    for member in "$@"; do
        role=hospital; [ "$member" -ge 2 ] || role=insurer
        printf '[[members]]\nname = "m%s"\nrole = "%s"\nkey = "keys/m%s.pub"\n' "$member" $role "$member"
    done
    for shard in 0 1; do
        printf '[[shards]]\nregion = "r%s"\n' $shard
        for seat in {0..5}; do
            printf '[[shards.replicas]]\noperator = "m%s"\naddress = "127.0.0.1:96%s%s"\nkey = "keys/s%s-%s.pub"\n' \
                "$seat" $shard "$seat" $shard "$seat"
        done
    done
    printf '[[tables]]\npattern = "note/{region}/{member}/{id}"\nkind = "record"\nregion = "region"\n'
    printf 'group = ["member"]\nread = ["anyone"]\nwrite = ["{member}"]\n'
}

amend() {
    outline {0..6} > outline.toml
    "$old" charter propose outline.toml --charter charter.toml --in 15s --out "../$1.toml"
    for member in m{0..3}; do "$old" charter sign "../$1.toml" --charter charter.toml --key "keys/$member.key"; done
    "$old" charter submit "../$1.toml" --charter charter.toml --key keys/m0.key
}

bill() {
    "$old" claim submit "$1" --line 99213=180 --line 73721:LT=1850 --as m2
    "$old" claim adjudicate "$1" --as m0
    "$old" claim pay "$1" --as m0
}

# Keeps the author's proof, and later its receipt.
note() { "$old" txn put "note/r0/m0/$1" "$1" put "note/r1/m0/$1" "$1" --keep "proofs/$1"; }

for name in m{0..6} $replicas; do "$old" keygen "keys/$name.key" > /dev/null; done
outline {0..5} > outline.toml
"$old" charter propose outline.toml --in 0s --out ../founding.toml
for member in m{0..5}; do "$old" charter sign ../founding.toml --key "keys/$member.key"; done
"$old" charter found ../founding.toml --out charter.toml
for name in $replicas; do (replica "$name" --found); start "$name"; done
soon all_serve

"$old" claim contract m2 99213=150 73721=1200 --as m0
"$old" claim accept m0 --as m2
for region in r0 r1; do
    "$old" claim enrol $region ada --deductible 200 --coinsurance 20 --as m0
    bill "claim/$region/ada/m2/m0/1"
done
note founding

amend joining
soon "$old" put note/r0/m6/joined yes --as m6
mv keys/s0-2.key keys/s0-2-retired.key; rm keys/s0-2.pub
"$old" keygen keys/s0-2.key
amend rotating
wait "${pids[s0-2]}" || true
start s0-2
soon all_serve
note rotated
"$old" outcome --record note/r0/m0/rotated --keep proofs/outcomes

"$old" mirror mirror.db --once
"$old" watch payment --from oldest --cursor cursor --once --json > seen/feed
soon "$old" backup take --data data/s1-1 --to backups

# A member sends until it is cut off. Each line of `sent` is a record that it was told had been saved.
send() { for id in $(seq 10000); do "$old" put "note/r$((id % 2))/m3/$id" "$id" --as m3 > /dev/null && echo "$id"; done; }
send > seen/sent & pids[member]=$!
sleep 1; stop KILL s0-5
note five-replicas
for region in r0 r1; do bill "claim/$region/ada/m2/m0/2"; done
stop KILL member

sleep 5
for name in founding rotated five-replicas; do "$old" receipt --proof "proofs/$name.proof" --keep "proofs/$name-receipt"; done
echo note/r{0,1}/m{0,3,6} {claim,status,response,payment}/r{0,1}/ada/m2/m0 > seen/prefixes
echo {coverage,deductible}/r{0,1}/ada/m0 contract/m0/m2 account/m0 > seen/keys
xargs "$old" export < seen/prefixes > seen/export
xargs "$old" get --json < seen/keys > seen/get
"$old" get account/m2 --as m2 > seen/balance
sleep 8

# A member on s1-5's host gets past the filter, as its peers stop.
for name in s1-{0..4}; do kill -STOP "${pids[$name]}"; done
"$old" put note/r1/m5/late late --as m5 --timeout 2s || true
stop KILL s1-{0..4}
stop TERM s1-5 s0-{0..4}

date +%s%3N > stopped
rm outline.toml keys/*.pub
# Segments before a log's first are spares.
for segment in data/*/log/*.segment; do
    first=$(od --address-radix=n --format=u8 --read-bytes=8 "${segment%/*}/first" 2> /dev/null || echo 0)
    (( 10#$(basename "$segment" .segment) >= first )) || rm "$segment"
done
XZ_OPT=-9e tar --create --xz --sparse --sort=name --owner=0 --group=0 --numeric-owner --file "$archive" .
