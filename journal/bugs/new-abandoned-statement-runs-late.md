# A paused worker ran a statement whose client had long gone

**Status:** fixed

**Found by** an independent test of the fix for [late writes](new-unknown-write-lands-late.md). The client closed its connection, checked through another worker and wrote a newer value. The old statement then overwrote that.

**Cause.** The statement was still in the socket, and nothing looked whether its client had gone. PostgreSQL does not either, but has no second server to write through meanwhile.

**Fix.** A connection keeps a time at which its client was still there (`crates/net/src/presence.rs`). Once that is 3 s old it asks the kernel, and ends the session if the client has hung up.
It looks before each message and each statement, and again after each copy of a commit request has been given its expiry, so a pause at any point in between is seen.

At first every request with a change of the schema was exempt, since a migration outlives its client. An independent test of this fix showed that a staged `COPY`, or a batch with `CREATE TEMP TABLE`, then still came late. Now only those that write no rows are, or that publish a running migration.
The same test showed a `TRUNCATE` that went on waiting for its lock, and then deleted newer rows. That and `LOCK` are now cancelled when their client leaves, like any write.

To drop the work of every closed connection would have been simpler. But PostgreSQL runs a statement that a client sends on its way out, and it would take a system call for each commit.

**What no server can do.** A statement that the network delays, with the close behind it, arrives just as a new one from a live client does. That happens across a cut link, or when more was sent than the paused worker's socket holds.
The protocol has no message that a client must answer, so nothing tells the two apart. A client that aborts its connection (`SO_LINGER` of 0, or libpq's `tcp_user_timeout`) discards what it has not delivered.

**Cost.** A reading of the clock for each message that is not a hit, an uncontended lock for each read and write of a socket, and one system call every 2 s for a busy connection.

**Test.** `crates/weir/tests/departures.rs`.
