# An overload of many views is queued, not refused

**Status:** open

**Found by** an independent test of overloads.

**How it showed.** A worker was asked for twice the misses that it can compute. For one view the excess got `57P03` at once. Over 64 views, reads waited 6 s on average, and up to 16.

**Cause.** Read from the code: each signal of overload is kept for one view (`is_excess` in `views/src/scheduler.rs`). Nothing looks at the worker's whole queue.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/overload_of_many_views_is_queued.py`, which is expected to fail.
