# A write within the limit on a transaction took voters past `--memory`

**Status:** fixed

**How it showed.** An independent audit ran three voters and five workers of 256 MiB. An `INSERT` of 30 MB, where the limit is 44 MiB, took two voters to between 262 and 338 MiB.
With a dozen such writes in its log, a voter that caught up or restarted took 420 to 520 MiB, and would have done so at every start.

**Cause.** Five, in the order of their weight.

- Raft collects all the entries that it is about to apply. After a restart that is the whole log.
- Every encoding and decoding copied an entry: for the record on disk, for each follower, and for each worker. Each copy grew by doubling.
- The allocator kept large blocks that had been freed. With no more than four entries alive, seven were resident.
- Eight appends could be on their way to a follower, of any size, and any number of workers could each be sent another entry.
- A worker kept the entry that its window starts at, fetched a third while two waited to be applied, relayed any number of submissions, and kept one entry for each open transaction that had begun at one.

**Fix.** Raft is given only the entries' ids, and the ledger reads their contents a batch at a time (`log/src/voter/ledger.rs`). Long strings of bytes are shared by messages and records, and not copied (`types/src/shared.rs`).
Blocks of some megabytes go straight back to the system (`weir/src/resources.rs`). A follower has 8 MiB on its way, or one entry. Those who are sent a large entry share one copy, and other entries take turns at an eighth of the memory (`log/src/voter/loans.rs`).
So that no turn lasts, a caller that reads nothing of a large reply is hung up on, and nothing large is read for a voter that does not answer. A worker holds two large entries at most, snapshots keep none, and relays bound large submissions as the leader does.

With five writers of 30 MB, six workers, a voter and two workers catching up, a restart of all and the loss of two disks, no voter of 256 MiB now passes 150.

**Test.** `weir/tests/memory.rs`, `the_largest_writes_keep_voters_within_memory_through_catching_up_and_restarts`. By counts: `log/src/voter/tests.rs`, `raft_is_given_no_contents_to_hold_while_the_log_is_replayed` and
`those_who_are_sent_a_large_entry_share_it_and_the_next_waits_for_the_last_of_them`; `log/src/stream/window.rs`, `at_most_two_large_entries_are_held`; `net/tests/calls.rs`, `a_reply_that_is_not_read_does_not_keep_its_memory`.

**Cost.** No format changes. At a small voter, a worker that is slow to take one large entry delays other workers' large entries for as long, or for up to 6 s if it has stopped. A large submission that is turned away waits longer before it is sent again.
