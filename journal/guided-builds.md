# Builds that follow a profile

**Problem.** The path of a read has no large item left, only hundreds of small functions. That is what a profile helps the compiler with. A plain `cargo build --release` should get it, and a stale profile should cost only speed.

## How the flag reaches the compiler

- *`rustflags`* apply to every profile of Cargo, and a relative path in them is wrong for each dependency. A missing file is an error.
- *`rustc-wrapper`* is where users put `sccache`.
- *`rustc-workspace-wrapper`* has its absolute path hashed into every symbol, so a profile would fit one checkout.
- **A script in place of `rustc`** (`scripts/guided/rustc`), which can see what kind of build it is in, and whether the profile and its compiler are there. Chosen.

A profile knows functions by their symbols. Those include Cargo's hash of each dependency's features and flags, and for a private function the name of its codegen unit. The script fixes both, so that a profile outlasts changes elsewhere.

A node ends by `_exit` or by a signal, so the build for training saves its counts once a second. LLVM's continuous mode needs no code, but records no targets of indirect calls, which the cursors are made of.

## Where it stands

`scripts/train` makes a profile of 6.5 MB in three minutes, from the shapes, the small site and the ways in. The build for it took 27 minutes of processor time.
The hard site, which is not in the training, was then run at its peak, at scale 1 on 8 cores of a busy machine. The two builds were of the same sources, both with link-time optimization, and took turns.

| | Reads/s | µs a read |
|---|--:|--:|
| Plain | 124,612; 104,221; 124,473 | 61; 73; 62 |
| Guided | 139,870; 143,228; 132,393 | 53; 52; 57 |

That is 12% by the medians. The guided build took no more processor time than the plain one, 30 minutes against 35.

A profile that was about thirty commits old, from a training with writes and large queries as well, was then tried on hits. It took turns with a build that had neither it nor link-time optimization, so this is the gain of both:

| Reads/s: connections × depth | 8 × 1 | 400 × 1 | 80 × 32 | A page, 80 × 4 |
|---|--:|--:|--:|--:|
| Neither | 48,707 | 42,661 | 510,671 | 64,968 |
| Both | 58,416 | 47,676 | 669,569 | 85,849 |

`panic = "abort"` cannot be had, since a panic of the planner is caught and fails only its statement. Fat link-time optimization has not been tried.

## As the default

`.cargo/config.toml` now names the script. With another compiler than the profile's, or without link-time optimization, it changes nothing.

- **The tests.** Linking forty test programs as a whole would take longer than running them. A second run of some tests on the real build would cover only those. So `make test` builds the binary as users do, and every test that starts nodes starts that one. Cargo builds RocksDB once more for it.
- **What the training seldom ran** is no longer made small at the price of speed (`-pgso=false`), since other applications run other paths. That was not timed.
- **The profile is 8 MB,** so it should be trained for a release, and not for each change.
