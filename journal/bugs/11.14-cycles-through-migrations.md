# Cycles through a load, or through a migration's advisory lock, never ended

**Status:** fixed

**Found by** an independent test of migrations. Three sessions with a staged `COPY` among them waited for ever. So did an autocommit `ALTER TABLE` under an advisory lock, and a transaction that had used the table and wanted that lock.

**Cause.** A wait for a migration led only to a request for the locks to publish it, which a load never makes. A load's wait for its turn, an autocommit write's wait for a pending constraint, and a place in line
behind an earlier request were no edges at all. A rewrite took its locks in no session's name. And a statement that stepped back was tried again without end, though its session kept the lock that closed the cycle.

**Fix.** Every migration, load and notice carries its session's pid, and a wait for one leads to whatever waits in that name. The other three waits are edges. Whoever waits for a migration searches too.
A statement steps back only twice while others wait for its session's locks, and then gets `40P01`.

**Cost.** A session that waits for a migration asks the leader and every worker once a second.

**Test.** `crates/weir/tests/migrations/deadlocks.rs`.
