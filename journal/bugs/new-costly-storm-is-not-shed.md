# A storm of costly misses is not shed, and all of it times out

**Status:** open

**Found by** an independent test of overload.

**How it showed.** A view could serve 7 cold reads a second. Offered 70, each with a timeout of 10 s, it answered none from the tenth second on, and refused none. Other views were served, and it recovered when the load stopped. No answer was wrong.

**Cause.** Up to 256 fills of a view run at once, whatever they cost, and their slices go round in turn (`crates/views/src/scheduler.rs`). Only a read that waits to start is ever shed, and none has to wait.

**Fix.** None. These were argued, and not built.

| Option | Verdict |
|---|---|
| Start no fill while several of the view's wait for a slice | A fill begins by waiting for the store, so a whole queue would be let through before any of it counted |
| Give slices to the oldest fill | It is always about to time out, and one long fill would starve the view's cheap keys |
| Limit a view's fills by their measured cost, and serve a standing queue from its end | The likely fix. A pool of connections that is now served slowly would get `57P03` |

**Cost.** None.

**Test.** The expected failure `tests/known-bugs/costly_storm_is_not_shed.py`.
