# 4.11 One row, one ranking or one burst stopped the window time for the whole cluster

**Status:** fixed

**How it showed.** Every read of every stored window took five seconds: for good, after a row entered a window whose expression had no memory for it; while a ranking's table had a busy row; and long after two million rows had expired.

**Cause.** All windows share one time. A move that failed was tried again for ever. One that conflicted had no precedence, and neither had the suspension that was meant to end that. And no window was suspended for lagging.

**Fix.** A window that holds up the mover is left behind (`worker/src/migration/windows.rs`). After an error the windows are tried one by one, and those that fail are suspended. A move takes precedence after its first conflict.
Once the mover has been behind for two seconds it goes the whole way, and suspends what cannot follow. If moves are still refused or slow, it suspends the window that is most to blame, by a move that is derived without it.

**Test.** The scene `busy-ranking` in `tools/simulator/src/scene/time.rs`, run by `every_scene_of_clocks_passes`. `crates/weir/tests/migrations/windows.rs`: `a_window_that_cannot_be_moved_is_suspended_and_the_others_go_on`. `moves_are_shortened_only_until_they_are_overdue`, beside the mover.

**Cost.** Writers of a row that a move has lost to wait while it is derived again. A busy window may be rebuilt after a long outage, where it used to catch up.
