# A watch went stale in silence

**Status:** fixed

**Found by** independent tests of watches and of the manual. A watch had neither changes nor an error on a worker that was cut off from its peers or its upstream. After a pause of its worker it slept as long again.

**Cause.** Only the worker's proof of freshness was tested. A computation that was refused was tried again for ever, and a topic rested for as long as its last computation had taken.

**Fix.** Twice a second the topics wait for all that a read would: the proof, the cells and the upstreams (`session/src/listen/topics/freshness.rs`). They end with that read's error. A topic whose computation is refused for longer than its bound ends too, and one that rests on an operator which is behind is computed again. A rest lasts at most 500 ms.

**Cost.** A pass over all topics twice a second. A watch whose answer takes seconds to compute takes more than half of its share of the processor. A watch of a followed table ends when its PostgreSQL restarts, and must be made again.

**Test.** `a_watch_on_a_worker_that_is_cut_off_from_its_rows_is_not_left_silent` in `crates/weir/tests/partitions.rs`, `a_watch_ends_when_its_upstream_is_down` in `upstream/reads.rs`, and `a_topic_rests_for_less_than_the_usual_bound_however_long_it_has_taken` in `crates/session/src/listen/topics.rs`.
