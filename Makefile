# Every target but `core`, `smoke` and `optimised` builds the whole workspace with the release profile. Another
# profile, or another set of packages and so of features, would compile RocksDB again, which takes half a CPU-hour.
CARGO_FLAGS := --release --workspace --locked

TOOLS := $(CURDIR)/target/test-tools/bin

# Where scripts/setup.sh puts what it installs.
# Only once, for some dependencies are built again whenever PATH changes.
ifeq ($(MAKELEVEL),0)
export PATH := $(PATH):$(HOME)/.cargo/bin
endif

.PHONY: build core demo dist fuzz install-python lint matrix optimised planted promises quick setup slow-tests
.PHONY: smoke test test-dist test-docs test-fresh-system test-python test-tools wheel

build: setup
	cargo build $(CARGO_FLAGS)

# The two programs, each optimised as a whole, as the packages have them. They take up to a tenth less processor time.
# `build` does not do this, since it takes several times as long, and shares nothing with the tests' build, not even
# RocksDB. Use it to measure or to deploy. `LTO=thin` is quicker, and gains less. journal/build-settings.md has the figures.
LTO ?= fat
optimised: setup
	cargo build $(CARGO_FLAGS) --bin ledgerline --bin ledgerline-replica \
		--config 'profile.release.lto="$(LTO)"' --config profile.release.codegen-units=1

demo: build
	target/release/ledgerline demo

lint:
	scripts/setup.sh --test
	cargo fmt --all --check
	scripts/test-tools.sh
	$(TOOLS)/ruff format --check . && $(TOOLS)/ruff check . && $(TOOLS)/mypy
	cargo clippy $(CARGO_FLAGS) --all-targets -- -D warnings
	scripts/cargo-tool.sh deny --locked check licenses bans sources

# A verdict within a minute on a small change: every unit test, the tests of the protocol and of its
# state machines, the scripted attacks, and a few seeds. It starts no cluster.
QUICK_TESTS := protocol session layers voting_attacks simulator
quick: export CARGO_INCREMENTAL := 1
quick: setup
	cargo fmt --all --check
	scripts/cargo-tool.sh nextest run $(CARGO_FLAGS) --lib $(QUICK_TESTS:%=--test %) \
		--filterset 'not test(a_slice_of_seeds_passes)' --status-level fail
	target/release/ledgerline-sim --seeds 100

# The tests of the crates that do not link RocksDB, in a target folder of their own. `make core TEST=NAME` runs only some.
CORE_CRATES := protocol commit replica client sim adversary model
core: export CARGO_TARGET_DIR := target/core
core: export CARGO_INCREMENTAL := 1
core:
	cargo test --release --locked --no-fail-fast $(CORE_CRATES:%=--package ledgerline-%) -- $(TEST)

# A newcomer's first check: the protocol's own tests, and simulated clusters with liars and crashes. It builds no RocksDB.
# A test of the simulator's is among them, so that this one command builds the simulator too.
smoke: export CARGO_TARGET_DIR := target/smoke
smoke: export CARGO_PROFILE_RELEASE_OPT_LEVEL := 1
smoke:
	cargo test --release --locked $(addprefix --package ledgerline-,protocol commit sim) \
		--test protocol --test session --test exhaustion -- --quiet
	target/smoke/release/ledgerline-sim --seeds 100

# Everything is built first, and then every part is checked, even if another fails. A large machine works on
# the parts side by side. journal/a-quicker-suite.md has the timings.
BUILT := $(MAKE) --no-print-directory --assume-old=build --assume-old=optimised --assume-old=wheel --assume-old=install-python
# A test of a real cluster mostly waits, and uses about a third of a core. This makes 2 on 2 cores, and 47 on 32.
TESTS_AT_ONCE ?= $(shell echo $$(( (3 * $$(nproc) - 1) / 2 )))
test:
	scripts/setup.sh --test
	cargo fmt --all --check
	@scripts/side-by-side.sh \
		'build' 'cargo build $(CARGO_FLAGS) --lib --bins --tests --examples' \
		'build for Python' 'nice $(MAKE) --no-print-directory --assume-old=build install-python' \
		'install tools' 'nice $(MAKE) --no-print-directory test-tools'
	@scripts/side-by-side.sh \
		'Rust tests' 'scripts/cargo-tool.sh nextest run $(CARGO_FLAGS) --test-threads $(TESTS_AT_ONCE)' \
		'Python and packages' '$(BUILT) --keep-going test-python test-dist' \
		'promises and lint' '$(BUILT) --keep-going promises PROMISES= lint test-docs'

test-tools:
	scripts/cargo-tool.sh nextest --version
	scripts/cargo-tool.sh deny --version
	scripts/test-tools.sh
	scripts/test-tools.sh issuer
	scripts/test-tools.sh prometheus

test-docs:
	cargo test $(CARGO_FLAGS) --doc --quiet

# The tests that take minutes, or that time real replicas against a control. They run one at a time, and want an idle machine.
slow-tests: build
	scripts/cargo-tool.sh nextest run $(CARGO_FLAGS) --profile slow --run-ignored only

# A tarball, a Debian package and a wheel, in dist/.
dist: optimised wheel
	scripts/dist.sh

# Follows docs/start/install.md from the tarball and the wheel, and follows the packaged manual's links.
test-dist: dist
	PYTHON_BIN=$$(python3 -c 'import sysconfig; print(sysconfig.get_config_var("BINDIR"))') \
		cargo test $(CARGO_FLAGS) --test operators -- --ignored from_the_tarball the_packaged_manual

# The same, and from the Debian package, in a new Debian. It needs root and debootstrap.
test-fresh-system: dist
	scripts/test-fresh-system.sh "$$(cargo test $(CARGO_FLAGS) --test operators --no-run --message-format json | \
		jq -r 'select(.target.name == "operators").executable')"

# Builds the Python package as `pip install ./python` does. Its dependencies have other features than in the
# workspace, so it has a target folder of its own, and neither build waits for the other or undoes it.
wheel:
	scripts/setup.sh --dist
	scripts/test-tools.sh dist-tools
	rm -rf target/wheel
	CARGO_TARGET_DIR=$(CURDIR)/target/python PATH="$$PATH:$(CURDIR)/target/dist-tools/bin" \
		target/dist-tools/bin/pip wheel --quiet --disable-pip-version-check --no-build-isolation --no-deps \
		--config-settings build-args='--compatibility pypi' --wheel-dir target/wheel ./python

install-python: build wheel
	scripts/test-tools.sh
	$(TOOLS)/pip install --quiet --disable-pip-version-check --force-reinstall target/wheel/*.whl

# Checks the package's types against its native half, and tries it on real clusters.
test-python: install-python
	cd target && $(TOOLS)/stubtest ledgerline._native
	$(TOOLS)/pytest --durations 5

# Checks the promises from outside, while replicas fail under load. testkit/promises/README.md has the flags.
PROMISES ?= --shards 4 --seconds 120 --rate 200 --timed --restart-in-rotation
promises: install-python
	target/release/ledgerline-promises $(PROMISES)

# Every kind of liar and of fault on 96 real processes. It wants 32 idle cores, and about ten minutes.
matrix: build
	scripts/matrix.py $(MATRIX)

# Needs a nightly toolchain and `cargo install --locked cargo-fuzz`. `make test` runs the same targets
# on the stable one, without the guidance of coverage.
FUZZ_SECONDS ?= 60
fuzz:
	cargo build $(CARGO_FLAGS)
	target/release/ledgerline-fuzz-seeds fuzz/corpus
	set -e; for target in $$(cargo +nightly fuzz list); do \
		cargo +nightly fuzz run $$target -- -max_total_time=$(FUZZ_SECONDS) -malloc_limit_mb=64; \
	done

setup:
	scripts/setup.sh

# Plants each known bug in a scratch copy, and checks that the simulator or a named test catches it.
planted: build
	target/release/ledgerline-planted
