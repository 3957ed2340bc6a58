# 4.4 Moves of the window time starved a write, with no other client

**Status:** fixed

**How it showed.** Under a ranking by authors' karma and recent votes, an `UPDATE` of all users never committed while votes kept leaving the window.

**Cause.** The write searched the ranking, each move changed it, and precedence does not hold a move back, since that would stop all windows. The last resort, suspension, applied only to a write beneath the window itself, and left in the reads that it had lost by.

**Fix.** A long write that keeps losing suspends every stored table above it that moves can change, and leaves out what it derived for those and read of them (`suspend_if_outrun`).

**Test.** The scene `write-beside-moves` in `tools/simulator/src/scene/time.rs`, run by `every_scene_of_clocks_passes`.

**Cost.** Such a write is run ten times, and the ranking is then rebuilt.
