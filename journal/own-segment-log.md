# The log's files are ours

**Problem.** openraft needs a durable log. `raft-log` is the one written for it, and in a trial before
this crate existed it was as fast as a plain file (17,500–18,900 entries of 16 KB a second, against
17,100–22,200). So speed did not decide.

**What did.** `raft-log` uses `std::fs` and a thread, so the simulator would have run a stand-in, and
the code that decides what survives a crash would have been the one part never crashed. In the same
trial it also refused to open a log whose last record was partly zeroed, which is what a torn write can
look like, so we would have had to write a repair path against its format anyway.

**What we built.** Records appended to numbered segments, over a disk trait of list, read, append, cut
and remove. Votes, truncations and the base state are records too, so there is one order of writes and
one fsync path, and the same function applies a record when it is written and when it is replayed.
The simulated disk leaves a random prefix of an unfinished append, sometimes followed by zeros.

- Zeros would pass as a record (length 0, and the CRC-32 of nothing is 0), so empty records are invalid.
- The tail is synced again on opening. After `kill -9` it can be whole, yet only in the page cache.
- A failed `write` for lack of space is retried. A failed fsync never is, whatever its error says.
- Raft's snapshot is an *old* checkpoint, not the newest state. A worker that has fallen off the log
  needs the state at exactly the log's start, and this way there is one such thing instead of two.

**Known limit.** Damage inside the last segment cannot be told from a tear, and is cut off with a
warning. Recovery then treats the disk as any other old one. With a single voter it would lose writes.

**Measured**, with `measure_commits` in `crates/log/tests/sockets.rs`: three voters and one stream in one
process on four threads, loopback, one shared disk, no store, 3 s a line, closed loop, rows of about 70
bytes. The machine had 32 cores and other work, so two runs are given with its load average.

| Clients × rows | Rows/s, load 30 | p50 | Rows/s, load 66 | p50 |
|---|---|---|---|---|
| 1 × 1 | not recorded | | 565 | 0.8 ms |
| 16 × 1 | 8,300 | 1.9 ms | 3,800 | 2.9 ms |
| 256 × 1 | 69,000 | 3.6 ms | 26,000 | 8.7 ms |
| 2,048 × 1 | 140,000 | 14 ms | 66,000 | 30 ms |
| 4 × 10,000 | 724,000 | 41 ms | 455,000 | 79 ms |
| 1 × 600,000 | not run | | 228,000 | 2.5 s |

The second run, whose log output was kept, had no election after the first.

## Torn or damaged

A bad record in the last segment was always taken for a torn tail, and cut off with all after it. With other voters that is safe. A lone
voter lost acknowledged writes without a word. Intact records further on prove nothing, since the pages of one append can reach the disk in any
order. So each append now begins with a mark of 17 bytes, which is written only once the last is durable. A mark beyond the damage means that
it is damage, and a lone voter then refuses to start. That left damage to the very last append looking like a tear, though its
writes had been acknowledged.

Telling the two apart by the bytes was rejected: a tear leaves zeros, but most records end in a zero anyway, and some file systems leave old data instead.
So a lone voter now acknowledges an append only once the mark after it is durable too. That doubles the wait for a lone voter's commit, and costs nothing to a
voter with peers. Under load the mark is the start of the next append. Damage that also takes the last mark, such as the loss of the file's end, cannot be
told from a tear by anything in the file.
