# A storm of costly misses is not shed, and all of it times out

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** A view could serve 7 cold reads a second. Offered 70, each with a timeout of 10 s, it answered none from the tenth second on, and refused none. Other views were served, and it recovered when the load stopped. No answer was wrong.

**Cause.** Up to 256 fills of a view run at once, whatever they cost, and their slices go round in turn (`crates/views/src/scheduler.rs`). Only a read that waits to start is ever shed, and none has to wait.

**Fix.** A view has a *crowd* once its misses have kept coming for three seconds, and in each of those over half have gone unanswered (`crates/views/src/crowd.rs`). Its youngest fills are then given up.
It may have as many as it answers in a second, and at least two more than the worker has threads. Other misses get `57P03` at once, until a second passes with no refusal.

These were argued, and not built.

| Option | Verdict |
|---|---|
| Start no fill while several of the view's wait for a slice | A fill begins by waiting for the store, so a whole queue would be let through before any of it counted |
| Give slices to the oldest fill | It is always about to time out, and one long fill would starve the view's cheap keys |
| Always limit a view's fills by their measured cost, and queue the rest | A pool of connections that is served slowly would get `57P03`, and a few long fills would hold up the view's cheap keys |
| Let each fill begin, and refuse it once it has proved costly | Nine in ten waste that proof. It also misses fills that wait for heavy keys |

What tells a crowd from a pool is not its size, but that it keeps coming unanswered. So the rule needs no estimate of cost, and changes nothing until it applies.

**Measured.** The finder's script, once each on a busy machine. Its trial underrated the view, so it offered only about twice what that can serve. At ten times, the model serves over 90%.

| | Answered in 20 s | The others | The last read ended after the load |
|---|--:|---|--:|
| Before | 1 | timed out in 10 s | 8.7 s |
| After | 48 | were refused in 4 ms, with a p99 of 20 | 0.3 s |

A second run offered about four times what the view then served. It answered 66, and refused 327 with a p99 of 4.8 ms.

**Cost.** One more lock for a miss that is not pipelined. Hundreds of clients that arrive over more than 3 s, on keys that take longer than that, now count as a crowd even if they would have waited. So do the misses of a view whose store has stalled for as long, unless a large write is the cause.

**Test.** A model of the processor in `crowd.rs`, at three costs, with a burst and a pool that must not be refused; and `a_crowd_on_a_costly_view_is_refused_...` in `crates/weir/tests/heavy_keys.rs`.
