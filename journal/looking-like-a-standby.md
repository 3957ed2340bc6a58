# Looking like a standby

**The problem.** Drivers and pools already know how to send reads to a standby and writes to a primary, and how to wait for a position. A follower said that it was a primary.

A database with a subscription now says that it is in recovery, and tells open sessions when a cutover ends that. It still takes views and tables of its own, which a real standby would not: the
answer is for routing, and the alternative was a second address for migrations.

`weir.after_lsn` waits for the first entry of the log by which the subscription has passed that position, and makes it the session's floor. So a view needs nothing new to obey it.

Positions are text. A type `pg_lsn` would be a new stored value, and text compares wrongly (`'0/F' > '0/10'`), so the binder marks such a value and refuses to order it. `pg_wal_lsn_diff` does the comparing.

## A column that the upstream drops

Weir can neither refuse that nor drop a user's view. It used to stop the table, and so every other view of it. Now the view that needs the column is planned as one that fails and rests on nothing, which the catalog could already hold.
It keeps its name, grants and text, so that `CREATE OR REPLACE` mends it and the views above it.
