# 7.8 A worker of an abandoned history was taken back after 128 elections

**Status:** fixed

**How it showed.** In a healthy cluster, strict reads through two workers gave different rows.

**Cause.** The cluster's state remembers 128 terms, and any older stamp or epoch was assumed to belong to this history.

**Options,** argued:

- *Remember more terms.* That only moves the limit, and to remember all is unbounded.
- *Assume so only within an epoch whose end is remembered.* An epoch that has ended can hold two histories, when an old disk ended in entries that had been overwritten.
- *Refuse every forgotten stamp.* It is safe, but with one worker of two away the log is never cut. That worker would be refused, start empty, replay the same old terms, and be refused again for ever.
- *Refuse it unless a voter finds it in its log, or among the terms of its base.* We took this one.

A worker also cuts a batch of entries short where the state would forget its head. A running voter still stops only for an entry that is *known* to differ, since a leader may probe any old position.

**Test.** `a_worker_of_an_ended_history_is_not_taken_back_after_many_terms` and `a_worker_replays_more_terms_than_a_state_remembers`, in `crates/log/tests/simulation/rollback.rs`.

**Cost.** A worker whose store is 128 terms older than the log's base sets it aside, though it may be of this history. It had to copy its shards anyway.
