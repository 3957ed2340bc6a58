# All but `make quick` and `make plain` is built in the release profile, so that RocksDB is compiled only once.

# Flags for `make audit`, `make bench`, `make demo` and `make faults`: make bench ARGS="--cores 8 --scale 20"
ARGS ?=
# For `make simulate`: a range, or one seed to run with logs.
SEEDS ?= 0..200

export PATH := $(PATH):$(HOME)/.cargo/bin:/usr/sbin

.PHONY: build demo test test-drivers test-applications known-bugs simulate bench faults

build:
	@scripts/prerequisites build
	cargo build --release --locked

# In target/plain, for benchmarks and fault runs while working. It builds sooner, and favours no older code.
.PHONY: plain
plain:
	@scripts/prerequisites build
	cargo build --profile plain --locked

# After `make build`. It takes PREFIX, by default /usr/local, and DESTDIR.
.PHONY: install deb
install:
	packaging/install

deb: build
	packaging/debian/build

demo: build
	@scripts/prerequisites psql || echo "The demo runs without psql."
	@target/release/lanternpost demo $(ARGS)

test:
	@scripts/prerequisites build lint postgres psql redis strace network browser monitoring drivers s3
	@scripts/test

# The gate for a merge: the linters, and each area's cheap tests, in the dev profile. For a part: make quick AREAS="views store"
.PHONY: quick
quick:
	@scripts/prerequisites build lint postgres psql s3
	@scripts/quick $(AREAS)

# The expected failures: a script for each bug in docs/known-issues.md. Some need root.
known-bugs: build
	@scripts/prerequisites network
	@scripts/python tests/known-bugs/run target/release/weir $(ARGS)

test-drivers: build
	@scripts/prerequisites postgres psql drivers
	@tools/drivers/install target/drivers
	@target/release/drivers $(ARGS)

# Two whole applications and seven more ORMs, likewise. They take long to install, so `make test` leaves them out.
test-applications: build
	@scripts/prerequisites postgres psql drivers rails
	@tools/drivers/install target/drivers --applications
	@target/release/drivers --applications $(ARGS)

simulate: build
	target/release/simulate $(SEEDS) $(ARGS)

# Messages and bytes per node as the cluster grows. The largest takes 15 minutes and 34 GB.
SIZES ?= 10 50 200 1000
.PHONY: simulate-sizes
simulate-sizes: build
	@for workers in $(SIZES); do target/release/simulate 1 --log warn,openraft=off --workers $$workers $(ARGS) || exit; done

# The discussion site, which takes ARGS, and then the seven shapes, which take SHAPES_ARGS.
bench: bench-site
	@$(MAKE) --no-print-directory bench-shapes ARGS="$(SHAPES_ARGS)"

.PHONY: bench-site bench-shapes
bench-site: build
	@scripts/prerequisites postgres redis
	target/release/lanternpost bench --json target/bench.json $(ARGS)

bench-shapes: build
	@scripts/prerequisites postgres
	target/release/lanternpost shapes --json target/shapes.json $(ARGS)

# One group of the goals for serving views: make reach STEP=site. The script lists the steps.
.PHONY: reach
reach: build
	@scripts/prerequisites postgres redis
	@scripts/reach $(STEP) $(ARGS)

# The work for a read on a site that is far larger than its workers' memory. Its first loading takes 27 GB of disk.
COUNTS := --during 'scripts/counts target/site/run 8'
.PHONY: count-reads count-writes
count-reads: plain
	BUILD=plain WORKERS=32 SCALE=100 MEMORY=640MiB CORES=8 TEACH=45 scripts/site --warm-up 60 $(COUNTS) $(ARGS)

# The work for a write as the cluster grows.
WORKER_COUNTS ?= 4 16 48
count-writes: plain
	@for workers in $(WORKER_COUNTS); do echo "$$workers workers" && \
		BUILD=plain WORKERS=$$workers SCALE=2 MEMORY=512MiB CORES=7 \
		scripts/site --rate 1500 --reads-per-write 2 --warm-up 50 $(COUNTS) $(ARGS) || exit; done

# Ten minutes of random histories, and then 100,000 random views, compared with PostgreSQL.
# For an hour of histories alone: make fuzz ARGS="histories --minutes 60 --clusters 16"
.PHONY: fuzz
fuzz: build
	@scripts/prerequisites postgres
	target/release/weir-fuzzer $(ARGS)

# Random transactions, replayed on PostgreSQL in the order of their commits. About a quarter of an hour.
ROUNDS ?= 20000
.PHONY: serializability
serializability: build
	@scripts/prerequisites postgres
	WEIR_ROUNDS=$(ROUNDS) WEIR_SEED=$(or $(SEED),$$(date +%s)) \
		cargo test --release --locked --workspace --test sessions serializability -- --nocapture

# Every function, operator, cast and aggregate on generated arguments, compared with PostgreSQL.
WEIR_SEEDS ?= 1000
.PHONY: conformance
conformance:
	@scripts/prerequisites build postgres
	WEIR_SEEDS=$(WEIR_SEEDS) cargo test --release --locked --workspace --lib conformance:: -- --nocapture
	WEIR_SEEDS=$(WEIR_SEEDS) cargo test --release --locked --workspace --test sql functions:: -- --nocapture

# Garbled input for the client protocol, the node protocol, SQL and the disk formats, on four cores.
MINUTES ?= 30
.PHONY: fuzz-inputs
fuzz-inputs:
	@scripts/prerequisites build
	scripts/fuzz-inputs $(MINUTES) $(ARGS)

faults: build
	@scripts/prerequisites network
	target/release/faults run $(ARGS)

# A second recorder and checker, which shares no code with the first. It takes about five minutes.
.PHONY: audit
audit: build
	@scripts/prerequisites network
	scripts/python tools/audit/audit.py target/release/weir $(ARGS)

# These want 32 cores. On fewer, give smaller --cores and --threads in ARGS, which override.
BIG := --cores 20 --workers 8 --node-threads 2 --memory 4GiB --view-memory 1GiB \
	--threads 10 --readers 160 --writers 320

.PHONY: bench-faults bench-migrations bench-storm bench-rows bench-large
bench-faults: build
	target/release/lanternpost faults --json target/faults.json $(BIG) $(ARGS)

bench-migrations: build
	target/release/lanternpost migrations --json target/migrations.json $(BIG) $(ARGS)

bench-storm: build
	target/release/lanternpost storm --json target/storm.json $(BIG) --scale 50 $(ARGS)

bench-rows: build
	@scripts/prerequisites postgres redis
	target/release/lanternpost rows --json target/rows.json $(BIG) $(ARGS)

bench-large: build
	@scripts/prerequisites postgres redis
	target/release/lanternpost bench --json target/large.json $(BIG) \
		--views 300 --warm-up 20 --systems weir $(ARGS)
