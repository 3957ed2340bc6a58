# The upgrade from 0.2 emptied followed tables before it had a new copy

**Status:** fixed

**Found by** an independent test of upgrades.

**How it showed.** Every followed table was unreadable until it had been copied again, and its rows were lost if the upstream died meanwhile. That happened again whenever the applier moved between
the releases. An applier of 0.2 could also log "the upstream has gone back in time", and copy everything.

**Cause.** A shape of 0.2 was meant to equal no new one, and some of its fields had new meanings, so 0.2 did not recognize the new ones either. The new release also changed the publication in ways that
looked like gaps. And it took transactions without changes as witnesses of the upstream's history, which 0.2 is never sent. A stored connection string with `keepalives` stopped the subscription.

**Fix.** [The tables are compared while they are served](../upgrading-followed-tables.md). Until format 3, the shapes, the publication and the witnesses stay as 0.2 expects them.
Options that only tune a connection are refused in new strings alone.

**Cost.** Each table is read at the upstream up to twice, and more often if the applier returns to 0.2. Rows that 0.2 got wrong are served until their comparison ends.

**Left.** A table that is found to differ is emptied and copied, like one that the upstream has rewritten. So is one in which a generated column reads a column that 0.2 gave the wrong type or collation.
So are all tables if 0.2 made the publication on PostgreSQL 18, and a table without a key has a generated column.

**Tests.** `crates/weir/tests/upstream/upgrade.rs`.
