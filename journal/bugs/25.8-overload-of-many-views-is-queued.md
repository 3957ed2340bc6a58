# An overload of many views is queued, not refused

**Status:** fixed

**Found by** an independent test of overloads.

**How it showed.** A worker was asked for twice the misses that it can compute. For one view the excess got `57P03` at once. Over 64 views, reads waited 6 s on average, and up to 16.

**Cause.** Each sign of overload was kept for one view, and nothing looked at all the queues of a worker.

**Fix.** A worker is overloaded once over 1,024 reads have waited for the processor, with over a second's work among them, for 1.5 s. Each view may then queue its share of 0.4 s of work, and its further pipelined reads get `57P03` (`views/src/overload.rs`).

**Cost.** Clients that keep that much in their pipelines now get refusals, as they did if they read one view. Hits, reads that are not pipelined, and views within their share are not refused.

**Test.** The tests in `overload.rs`, and `an_overload_that_is_spread_over_many_views_is_refused` in `scheduler.rs`.
