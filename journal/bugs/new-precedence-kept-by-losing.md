# A role that lost on purpose held back writers for as long as it liked

**Status:** fixed

**How it showed.** A role that could only read a table repeated a block that read it, and each time had another of its connections defeat the block by a new row of a table of its own.
One write of the first table waited for as long as that went on. A role with no right to a table could do the same to the rows of it that a stored table joins with its writes.

**Cause.** A holder that loses again keeps its place, so the limits of 3.10 and 4.3 were on one run and not on a writer's wait. Renewing a block's precedence also renewed the rows that it had derived from.

**Fix.** The 2 s of such a role count from its first request, and a loss after them costs it its place. The leader keeps rows that were derived from for one term, and only against writers that came after it began.

**Test.** The scene `losing-on-purpose` in `tools/simulator/src/scene/precedence.rs`, and `crates/log/src/conflict/tests/stored.rs`: `the_rows_that_were_derived_from_keep_no_writer_waiting_for_over_a_term`.

**Cost.** Such a role's transaction goes to the back of the queue if it has not won within 2 s.
