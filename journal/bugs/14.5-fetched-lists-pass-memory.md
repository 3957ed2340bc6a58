# 14.5 A fetch that was refused memory went on without it

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** 240 cold reads of a feed, each merging 100 lists of 4 KB rows, took a worker of 256 MiB far past that.

**Cause.** A call to the store holds its pages until the last has come. If its lease was refused it went on while it was "modest", up to a sixteenth of the budget, and nothing counted such calls.

**Fix.** A call that is refused drops its pages and waits in line (`crates/store/src/fetch/`). In its turn it leases all that it expects to need. If even that is refused it goes on without, but keeps the turn, so only one call at a time does.
To wait with the pages would deadlock, and each waiter would keep the reply that did not fit.

**Cost.** Under pressure some pages are read twice. A read gets `57P03` after 20 s in line.

**Test.** `a_crowd_of_cold_feeds_of_long_rows_is_answered_within_memory` in `crates/weir/tests/heavy_keys.rs`.
