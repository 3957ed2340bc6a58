# A change failed the writers of a worker that was marked down, though it still served them

**Status:** partly fixed. With [locks on relations](../locks-on-relations.md) a silent worker is waited for 10 s. A writer whose worker is silent for longer still gets `40001`. It does with no migration too, since its row locks end with the same lease.
To spare it, locks would have to outlast any silence, and a dead worker would then stop its tables until it was removed. That has not been tried.

**How it showed.** In 3 of some 200 simulated seeds, a block with no rival got `40001` across `SET DEFAULT`. Its worker was stopping, had just come back from a partition, or could send nothing.

**Cause.** A [change that waits for writers](new-old-query-after-its-replacement.md) asked only the workers that were up, and a writer that it misses must be refused.

**Fix.** It asks those that are marked down too, and gives them 100 ms. An independent audit found that the [copy of a column](new-default-lost-with-its-column.md) still did not, even if it ran on such a worker.
Now all ask by one rule (`Migrations::ask_workers`). After its wait a copy still logs its rival if any worker is marked down, since that one may have given up on a commit which is yet to reach the log.

The writer of a worker that is silent, as one that is paused or cut off, is still refused, by every change that would have waited for it. Its row fits no order after the change, or is missing from the copy, and the change cannot wait for a worker that may be dead.
An independent audit saw that once for a worker that had only stalled, just as all voters came back. It had probably been marked down.
So the checker now lets a fault excuse that one conflict. It also changes a default that the writer has not used, where no conflict is excused.

**Test.** The scene `writer-on-down-worker` in `tools/simulator/src/scene.rs`, run by `every_scene_passes`, and `the_copy_of_a_column_waits_for_a_writer_whose_worker_is_marked_down` beside that. Expected to fail: `tests/known-bugs/change_passes_a_paused_writer.py`.

**Cost.** While a member neither answers nor refuses connections, each round of questions by such a change or copy takes 100 ms.
