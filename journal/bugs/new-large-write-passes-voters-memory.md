# A write within the limit on a transaction takes voters past `--memory`

**Status:** open

**How it showed.** An independent audit ran three voters and five workers of 256 MiB. An `INSERT` of 30 MB, where the limit is 44 MiB, took two voters to between 262 and 338 MiB.
It needs no fault and no index. The workers stayed within their memory, and nothing was lost.

**Cause.** Not traced. The limit of [3.1](3.1-write-into-many-indexes.md) allows for five copies of an entry (`log/src/size.rs`), and these voters held eight or more. An entry that is larger than
a voter's cache is probably read and decoded anew for each follower and worker that asks for it (`log/src/voter/storage.rs`).

**Fix.** None yet. Those who ask for the same large entry should share one copy of it, or take turns.

**Test.** Expected to fail: `tests/known-bugs/large_write_passes_voters_memory.py`.
