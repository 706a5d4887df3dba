# Every target builds the whole workspace with the release profile. Another profile, or another
# set of packages and so of features, would compile RocksDB again, which takes half a CPU-hour.
CARGO_FLAGS := --release --workspace --locked

# Where scripts/setup.sh puts what it installs.
export PATH := $(PATH):$(HOME)/.cargo/bin

.PHONY: build test lint demo setup

build: setup
	cargo build $(CARGO_FLAGS)

demo: build
	target/release/ledgerline demo

lint:
	scripts/setup.sh --test
	cargo fmt --all --check
	cargo clippy $(CARGO_FLAGS) --all-targets -- -D warnings

test: lint build
	cargo test $(CARGO_FLAGS) --no-fail-fast

setup:
	scripts/setup.sh
