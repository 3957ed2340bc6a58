# A batch that was run again gave the rows of a finished portal twice

**Status:** fixed

**How it showed.** Found by reading. After a conflict, the second Execute of a portal, which had given no rows, was answered with
all of them. A row limit was likewise forgotten.

**Cause.** A replay runs each reply's statement from its start.

**Fix.** A batch that has used a portal otherwise than by running it once is not run again, and nor is one whose rows have
outgrown their limit. It has no effect, and gets `57P03`.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `a_batch_is_not_run_again_if_that_would_repeat_a_part_of_a_portal`. The first fix
missed a batch that ends in `COMMIT`, which forgot how its portals had been used before it met its conflict, and let one row over
the limit through: `a_replay_repeats_no_portal_before_a_commit_and_keeps_to_a_limit_of_rows`
