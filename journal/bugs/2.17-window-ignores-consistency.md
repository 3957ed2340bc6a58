# 2.17 A stored window ignored the connection's consistency and bound

**Status:** fixed

**How it showed.** After `SET expires = now()`, one view had lost the row and the next read, of a count, still had it, on a `strict` connection too. With the cluster's bound raised, that could last for as long, whatever the connection's own.

**Cause.** A read had a floor in position, but none in time. The window time was only compared with the cluster's bound.

**Fix.** A read has a floor in time too (`worker/src/session/time.rs`): the time of the proof that makes it fresh, the present if it is `strict`, and the latest that its session has written at or gone by.
That is turned into a position: the first whose time meets it. If there is none, a read of windows waits for a move, and any other is computed from the tables at the present time. The views' own notion of lag is gone.

**Test.** The scenes `time-floor` and `windows-stand-still` in `tools/simulator/src/scene/time.rs`, run by `every_scene_of_clocks_passes`.

**Cost.** A read of a stored window waits for the next move, up to about 350 ms, if it is `strict`, or follows its session's write, transaction or other use of `now()`. `bounded` reads do not wait.
A connection's sequential `strict` reads of a stored window each wait for a move, so it makes about four a second, as measured.
In the same cases, a view that reads `now()` without a window is a one-off query until the next entry comes.
