# Verifying before serving

**Problem.** Release 0.3 [looked for what 0.2 had left wrong](mending-what-0.2-stored.md) in the background, and meanwhile [a wrong index or plan misled queries](bugs/new-unverified-rows-mislead-a-query.md). A write that went by one could spoil more: in the recorded folder, 0.2's wrong index lets an orphan in.
An index may lack any row, so only a scan of its table can vouch for it, and no scan proves anything for long while a node of 0.2 can write.

## What to serve meanwhile

| Option | Verdict |
|---|---|
| Plan without the unverified indexes | Tried for 0.3. On 500,000 rows a lookup took 119 ms for 1.7 (a development build, five lookups), and a transaction got `40001` from an unrelated insert, since it had read the whole table. Routes and constraints do not go through that choice, so they would need more |
| Bind each plain view again for each statement, and treat every unique key as possibly broken | What 0.3 did. It left indexes and materialized views open. The first half is deleted. The second stays, for the verification's own searches |
| Read a materialized view as a plain one if its plan would now differ | Tried for 0.3, and undone. One `ADD COLUMN` under 0.2 makes every plan of that table differ, so right views were scanned for each read, or refused |
| Refuse logins | The simplest. But the verification can wait for a throttled migration or for room, and nobody could then connect to end that. Argued |
| Serve each table once it is verified | A shorter pause for some statements. But a page of a site reads many tables, and `/ready` has only one answer. Argued |
| **Refuse every statement that needs rows, until all is verified** | Built (`txn/src/statement/unverified.rs`) |

That was too dear while it would have lasted for a whole rolling upgrade. Now a cluster is shared only with the last release, so the pause is that of the scans.

The rule is applied when a statement is bound, by a flag of the catalog that it is bound to. The first idea was to look at the worker's latest state instead. That would admit a transaction whose snapshot is from before the rebuild.
For the same reason the end of the verification counts as a new catalog for the floor of reads, though its version stays, as it must for the nodes of 0.3. A read with a long staleness bound could otherwise get an answer that was cached for a gateway of 0.3.

**Cost.** A crashed cluster of 0.2 with the whole benchmark site at scale 1 (41 tables, 315 views, three workers) was ready 9 s after `weir up`. One with 166 tables and the views of the SQL tests took 6 s. Each is one run of a development build, on four cores of a busy machine. It was not timed at full size.

## Views

All outdated views are replaced before clients come, so few are ever refused: those whose query no longer binds, and those whose migration fails or is cancelled. The second kind used to be tried again each minute, which would now keep the whole cluster closed.

Plans are compared without their unused columns. Each table is given a column more than it has, under a projection of the plan's own width, and the optimizer prunes both plans. So a view is not replaced merely because its table has grown.

## Foreign keys

Tables were verified in the order of their ids, which a rewrite changes. A foreign key was then tested through a parent's index that had yet to be rebuilt, and stayed valid over an orphan. This showed when a test of a half-verified cluster found the wrong table done.
Now parents go first. A child that is done already, in a cycle or by 0.3, is tested again at its parent's turn. A cluster that 0.3 verified to the end is not looked at again, so it may keep such an orphan under a valid key.

## Refusing a node of 0.2

0.2 and 0.3 have the same greeting, and in format 2 they send the same bytes. So a node cannot tell which of them is calling.

| Option | Verdict |
|---|---|
| A new greeting | It would refuse 0.3 too |
| Ask each peer for its release before the first call | A round trip more for each connection, and callers would still be unknown. Argued |
| **Send no message in a format before 3** | Built. 0.2 refuses every request and can read no reply, so it gets neither the stream nor a vote. Each connection also asks for the peer's format, without waiting, so that the error can name the release |

A cluster of 0.3 can still be in format 2, since one absent member holds up the raise. Its upgraded workers would then refuse clients for good. So a leader of this release raises format 2 to 3 without asking.

The gates that waited for format 3 are gone, since 0.3 reads those values in any format. Two kinds stay. Entries of format 2 are applied as they were. And a leader notes no holders of locks in format 2: its successor may be of 0.3, which would grant locks without a note, and a third leader would trust the stale ones.

## Backups during an upgrade

A backup's schema had the format of the build that made it. So an upgraded worker's backup could not be restored by 0.3, though its cluster could still go back to that. The audit showed this, with `--newer` on a cluster of 0.3. The schema now has the cluster's format.

## The tests of upgrades

They built three other releases: 0.1, 0.2, and a copy of the sources with a made-up format. 0.3 has taken the place of that copy, since a real change of format tests more. What is lost is this build's nodes in the part of the older ones; its `weir status` plays that against a mock. `make audit` with `--newer $(scripts/build-release next)` still plays that.
