# Mending what 0.2 stored

**Partly superseded** by [verifying before serving](verifying-before-serving.md). The checks now end before any client is served.

**Problem.** A catalog holds bound plans, and vouches for its constraints. So a fix in the binder did not reach the views that 0.2 had made, and a constraint that 0.2 had let rows break stayed valid. The planner went on trusting a false unique key, and the backup of such a cluster did not restore.

## Plans

| Option | Verdict |
|---|---|
| Tell users which views to replace | What we had. A role that has made a view in order to see hidden rows will not replace it. |
| Bind again the views that match a list of bugs | The list would miss the next fix. Argued. |
| Have each node bind all views as it loads the catalog | A materialized view needs indexes that all nodes agree on. Argued. |
| Bind everything again after the raise, and replace what differs | Built (`sql/src/ddl/outdated.rs`, `jobs/src/rebind.rs`). |

Each view has a migration of its own. Those that need no backfill and no lock go first, so that a slow one holds up no other. A migration that 0.2 declared can publish an old plan after the raise, so the job waits for those too.

A view that the binder now refuses gets a plan that fails with that error. Its old plan may be the very wrong answer that the refusal prevents. It keeps its text, and so can be dumped and replaced.

Checks, generated columns and indexes keep their bound forms. The stored rows were tested and computed by those, and the ones that 0.1 made are meant to keep ASCII's cases. A function has no stored plan.

## Constraints

| Option | Verdict |
|---|---|
| Set the offending rows aside | Either of two duplicates was acknowledged, and only its user knows which is wrong. |
| Drop the constraint | New rows would break it, and foreign keys and `ON CONFLICT` need it. |
| Call the cluster unhealthy until it is mended | No rolling restart could end, for a fault that restarts do not bear on. |
| Mark it as broken, go on enforcing it, and warn | Built (`sql/src/ddl/broken.rs`, `jobs/src/broken.rs`). It is PostgreSQL's `NOT VALID`, and its invalid index. |

The search follows [that for wrong indexes](verifying-indexes.md), since it reads them. It plans with a catalog that has no `NOT NULL` and no held expressions, or the planner would answer from what is in doubt. All of a constraint is tested at one position: an update of an orphan's primary key could otherwise move it to a shard that had been passed.

The first version could not be mended by its own advice. To delete one of two duplicates was refused if any row referred to their key, and under `ON DELETE CASCADE` would have deleted those rows. A key of a broken index is now lost only with its last holder.

A backup says whether its cluster had been through all this. If not, its rows are loaded with only the primary keys in force, and tested before the last call of the restore. So a restored cluster never trusts a false constraint.
That stages the last call twice, which took a schema of 2,850 views 10 s each time, and made one upgrade from 0.1 outlast its test's minute. Most of that went to putting each plain view into the catalog a second time, which is no longer done.

**Costs.** After the upgrade each table is scanned once for its checks, and once for each unique and foreign key, through one worker. An old backup's restore does the same, where all the workers used to share that. With 3 million rows on three workers it took 69 s for 26 s (one run each, a development build against a release build, on a busy machine). In 0.3 a view or a table was served as 0.2 left it until its turn had come. [Now clients wait](verifying-before-serving.md). Neither was timed at full size.
