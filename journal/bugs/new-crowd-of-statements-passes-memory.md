# A thousand statements at once took a small worker past `--memory`

**Status:** fixed

**How it showed.** On a worker of 128 MiB, 1,000 clients each began a long query. It took 142 MiB, or 156 if they read none of their rows, or 330 to 494 if each text had 300 words.

**Cause.** A running statement holds 50 to 100 KiB on no lease: its future, its plan and the first 16 KiB of each lease. It also holds a tree of up to 1 MiB. A connection is counted at 12 KiB, and nothing bounded how many ran.

**Fix.** A session is counted from its first Query, Parse, Bind or Execute until it next waits for its client, at 96 KiB and the estimate of its tree (`worker/src/running.rs`). Up to 24 MiB of them, or a quarter of the pool, just run.
Further ones start in turn, while the process is short of the size at which leases are refused. A statement's estimate is taken off that room for its first second or two, until it shows in the measured size.
It waits before it is parsed, so those that wait take almost nothing. A cached answer and a `ROLLBACK` do not wait, a `COMMIT` is [never refused](new-crowd-of-commits-passes-memory.md), and a pipeline waits again only for a longer text.

The same crowds now peak at 106 to 109 MiB, and at up to 113 on a worker whose caches were full. So do 1,000 that scan a table, or read rows of 200 KB.

An earlier attempt went by the measured size alone, and reached 135 to 155 MiB, since statements grow after they start and those that waited had their futures already. A fixed budget would hold back statements for which there is room.

**Test.** `crates/weir/tests/sessions/crowding.rs`, `statements_wait_to_start_once_the_running_ones_fill_the_worker_but_a_commit_does_not`, and the test in `running.rs`.

**Cost.** A worker that is full of statements which do not end starts only [a few more for each role](new-crowd-stops-other-roles.md). Any other waits, can be cancelled, and gets `57P03` after 30 s. At 128 MiB that takes about 900 short ones that sleep, 370 whose clients
read nothing, or 100 of 300 words; and about 210 short ones if its caches are full. A crowd that would have stayed between 108 and 128 MiB used to run all at once. A text of up to 16 KiB is scanned once more, unless its answer is cached.
