# After a cutover a sequence gave used ids again, or jumped to a reserved one

**Status:** fixed

**Found by** an independent test of the caveats in the manual. An independent test of the cutover found the jump.

**Cause.** The ids in a column counted both in place of a position that could not be read, and beside one that could.

**Fix.** A sequence that cannot be read is a loss. One that is read after the last commits goes on from exactly there.

**Cost.** A role with `SELECT` only on tables must be granted the sequences, or give up `sequences`.

**Left.** If the upstream dies during the cutover, ids still count as a lower bound.

**Test.** `a_sequence_goes_on_from_the_upstreams_and_not_from_its_rows` in `crates/weir/tests/upstream/inventory.rs`.
