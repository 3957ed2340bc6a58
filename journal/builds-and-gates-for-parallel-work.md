# Builds and gates for parallel work

**Problem.** The next designs change the store, the dataflow and the links at once, and each step must be measured. A guided build took 11 minutes on 32 cores, and its profile favours the code that it was trained on.
`make quick` ran none of the tests of those areas. A loaded site of 27 GB was copied for each run.

| Change | Why this way |
|---|---|
| The profile `plain` is the release profile with no link-time optimization | `scripts/guided/rustc` guides only builds that are optimized as a whole, so that one setting removes both |
| `scripts/site` links the store's `.sst` files, and copies the rest | RocksDB never writes into those. The voters' segments, the manifest and the marks are written in place, so a link would spoil the loaded site |
| `scripts/quick` has a table of areas, and one run of `scripts/run-tests` | Areas that ran in turn would each wait for their own slowest program. So the filters go by program |
| `scripts/worktree` links the compiled crates, and keeps the times of unchanged files | A new worktree then compiles only what it changes |
| `scripts/test` runs the simulated tests, and builds old releases, at a low priority beside the guided build | Those have no real clock, so a busy machine cannot fail them. They used to hold places among the tests that wait for timeouts |

**What failed.**

- The log's whole simulation takes over six minutes in the dev profile, mostly in two tests of many terms. The gate has 16 of its tests, which take 10 s.
- `cargo build` and `cargo test` resolve different features, since `proptest` and others add to those of `memchr`, `num-traits` and `getrandom`. Using both compiles every crate twice. `cargo build --workspace --test tutorial` gives the binary from the tests' set.
- One worktree's incremental caches grow to 10 GB within an hour, since each set of features, clippy and every test program has its own.
- Three branches added to format 4 at once, so its recorded types were out of date after nearly every merge. They are best recorded by whoever merges.

With the machine shared among other builds, all of `make quick` took 7.7 minutes, of which the tests of sessions took 4.8.
