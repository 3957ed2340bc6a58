# A dump had old labels and shifted times

**Status:** fixed

**Found by** an independent test of clients. The loaded views and defaults gave other rows, with no error.

**Cause.** Only a string that was one whole label or instant was written anew, and not an array or a range. A parameter's default was printed as written. A column's was printed as what it came to in its maker's zone.

**Fix.** Arrays and ranges are restated, and so are parameters' defaults. A column's default must mean the same for a session in another zone.

**Cost.** None.

**Test.** `crates/weir/tests/dumps/mod.rs`.
