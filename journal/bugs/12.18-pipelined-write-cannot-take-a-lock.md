# 12.18 A pipelined write could not take an advisory lock

**Status:** fixed

**Found by** an independent test of the commit path.

**How it showed.** It got `0A000`, though it worked alone.

**Cause.** That error tells a session to run the write again with locks. Writes that shared a commit passed it on.

**Fix.** They are then withdrawn, and run one at a time.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `pipelined_writes_end_as_lone_ones_do`.
