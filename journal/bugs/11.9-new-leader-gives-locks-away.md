# A new leader gave away locks that their holder still believed in

**Status:** fixed

**Found by** an independent test of the locks. With a worker cut off along with the leader, two sessions held one advisory lock for 7 s. A pause of 4 s during an election lost a transaction its rows.

**Cause.** A new leader waited 1 s for claims, and a worker trusted its locks for 8 s.

**Fix.** The leader waits a whole lease, but only for the workers and tables that [the log has noted](../locks-after-an-election.md). The worker's 8 s follow from the lease, end on time even during a call, and are checked whenever a lock is relied on. A leader that has had no majority for a second renews no lease.

**Cost.** If a worker fails together with the leader, the tables in which it had locks in the last 2 s take no writes for 10 s. A worker's first lock in a table, after a pause of a second or two, waits for one commit of the log. Entries have a new field in format 3. Until the cluster has that, such a failure stops all writes for 10 s.

**Test.** `crates/commit/tests/locks/4-failures`, and `a_new_leader_gives_a_lock_away_only_once_its_silent_holder_has_ceased_to_believe_in_it` in `crates/weir/tests/sessions/locks/failures.rs`.
