# 10.4 Rows never left a window of time over a many-to-many join

**Status:** fixed

**Found by** an independent test of partial state.

**How it showed.** A view counted pairs of votes whose first was under an hour old. Once Weir kept that join, a vote that grew older was still counted for as long as its key was cached.

**Cause.** A row that crosses the edge is followed up from its table. The first source of any join was taken to have the join's key. That is true of a many-to-one join, but a pair's key has the keys of both sides.

**Fix.** Only a many-to-one join takes that step. The pairs of a row are looked up, whichever side it is on.

**Cost.** One upquery for each row that crosses the edge, as the second side always had.

**Test.** The operators' random model has a window over each side of a many-to-many join. `every_kept_key_is_exact_at_every_position` fails with the planted bug `TakeSideForPair`, which is the old behaviour.
