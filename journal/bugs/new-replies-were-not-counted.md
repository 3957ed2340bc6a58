# Pages, answers and statements that waited for a client were not counted

**Status:** fixed

**How it showed.** On workers of 128 MiB, with clients that read nothing:

| | Before, MiB | After |
|---|---|---|
| 300 readers of different cached answers of 900 KB | 359 | 110 |
| 300 queries that each make rows of 1 KB | 224 | 95 |
| 300 texts of 12 KB, each with a list of 4,000 numbers | 837 | 91 |
| 1,152 idle connections, each with an unnamed statement of 70 words | 189 | 81 |
| 1,152 scans, at the replicas that served them | 250 | 66 |

**Cause.** Each of these was thought too small or too brief to count, and a worker can have a thousand of each: a page of small rows on its way, a batch of results, a row of under 1 MiB that is being sent,
an answer that the cache has let go of, the tree of a text of under 16 KiB, and an unnamed statement of under 128 KiB.

**Fix.** A request for pages says how many bytes it may bring, which is fewer the more are under way. A larger reply takes its turn as a large row does (`store/src/large_pages.rs`). A batch is on its statement's lease, and is short
if memory is scarce (`exec/src/cursor/evaluation.rs`). An answer or a row of over 8 KiB gets room before it is sent (`worker/src/session/sending.rs`), and so do the answers of reads that a pipeline has started early.
A text waits for room by the size of its tree, and heeds a cancel and `statement_timeout` meanwhile. An unnamed statement is counted from 32 KiB, once for all who share it.

Two faults in the waits themselves were found by reading, and mended too. A call that waited for room did not attend to its other requests, one of which could be handed a thread of the store that the calls with room needed (`store/src/fetch/`).
And a stalled client kept its room if the next in line was waiting for the process to shrink, and not for its turn (`worker/src/memory.rs`).

**Test.** `store/tests/cluster/memory.rs` and `exec/tests/exec/memory.rs`; the last three of `weir/tests/sessions/crowding.rs`; `worker/src/memory.rs`, `room_is_wanted_by_one_who_has_its_turn_but_finds_the_pool_full`.
No test shows the unattended request. The fix had [faults of its own](new-counting-held-up-ordinary-clients.md).

**Cost.** A request for pages has a new field (`weir/015`). In a crowd a page may be read twice. A hit of over 8 KiB takes a permit and a lease, and each new text is scanned once more. While hundreds of clients read nothing, another's large answer
can wait 3 s and is then computed anew, and its long row can wait 30 s and get `57P03` if theirs are of a like size. A client that has stalled for 3 s can be disconnected for less than 1 MiB.
