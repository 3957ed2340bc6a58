# A worker that caught up beside many sequences passed its memory

**Status:** fixed

**Found by** an independent test of crowds. With 2,500 sequences it took five times its `--memory`.

**Cause.** Each draw copied the map of all sequences, and a worker made the states of a whole batch of entries before its window counted any.

**Fix.** Versions of those maps share all but what changed. A batch is decoded only until its states take 4 MiB, and the rest is fetched again.

**Test.** `a_draw_copies_no_more_among_many_sequences_than_it_says`, in `crates/cluster/tests/memory.rs`.

**Cost.** A worker that is far behind may fetch entries that change the state more than once.
