# `weir` linked or not, by the order of its imports

**Status:** fixed

**How it showed.** After an unrelated change of a `use`, the linker found xxHash's functions twice.

**Cause.** LZ4, under RocksDB, and PostgreSQL's parser each bundle xxHash with the same names. The parser's copy has all that both need, so all is well if the linker meets it first. `rustc` orders libraries by
when it loaded their crates, and it loads those that are named only by `use` as it comes upon them.

**Fix.** `weir`, like the worker's crate and the simulator, names the store by `extern crate`. Those are loaded before any `use` is resolved, so the order of imports no longer matters. A new program
that uses both the store and the parser directly needs the same line. To rename LZ4's copy would take a flag for every C library in the build.

**Test.** The build. The order depends on the source alone, and a wrong one is an error of the linker, never a wrong binary.
