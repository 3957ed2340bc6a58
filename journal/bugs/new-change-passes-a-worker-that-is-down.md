# A change failed the writers of a worker that was marked down, though it still served them

**Status:** partly fixed. With [locks on relations](../locks-on-relations.md) a silent worker is waited for 10 s. A writer whose worker is silent for longer still gets `40001`. It does with no migration too, since its row locks end with the same lease.

**Why no length of lease closes it.** Take two runs that are the same until a worker falls silent with a transaction open, which has used a column's default. In one the worker is dead, and in the other it is paused. The others cannot tell them apart.
Weir promises to heal by itself, so in the first run a change of that default must succeed after some time. It then succeeds at that time in the second run too. If the worker resumes later, its transaction must fail, or else commit a row by a default that a completed migration has replaced.
So one of two promises must give way. A longer lease only moves the limit, and holds up a dead worker's tables for as long. To refuse DDL until an operator has declared the worker dead would spare the writer and give up the healing. That has not been built.

**How it showed.** In 3 of some 200 simulated seeds, a block with no rival got `40001` across `SET DEFAULT`. Its worker was stopping, had just come back from a partition, or could send nothing.

**Cause.** A [change that waits for writers](new-old-query-after-its-replacement.md) asked only the workers that were up, and a writer that it misses must be refused.

**Fix.** A drain asks every member, whether or not it is marked down (`txn/src/relation_locks/drain.rs`). It passes one only after 10 s of silence, and that one's transactions [then cannot commit](new-table-lock-lapses-unnoticed.md).

**Test.** The scene `writer-on-down-worker` in `tools/simulator/src/scene.rs`, run by `every_scene_passes`, and `the_copy_of_a_column_waits_for_a_writer_whose_worker_is_marked_down` beside that. Expected to fail: `tests/known-bugs/change_passes_a_paused_writer.py`.

**Cost.** A change waits for up to 10 s after a member has fallen silent.
