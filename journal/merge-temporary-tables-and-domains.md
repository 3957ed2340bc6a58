# MERGE, temporary tables, domains and GIN indexes

**The problem.** Dumps of ordinary applications have `gin` indexes and domains, Hibernate sends `MERGE`, and data migrations make temporary tables. Each got `0A000`.
All four are now lowered to something that Weir had, so the log, the store and the executor know nothing of them. The other options were weighed and not built, and nothing here was timed.

| Construct | Built as | Not built | What the choice costs |
|---|---|---|---|
| `MERGE` | A chain: one join whose rows are kept, and a write for each clause | An operator of its own, which would repeat the locks, foreign keys and reruns of the other writes. A join for each clause, which would run a volatile source twice | The joined rows are in memory, and the writes go by clause and not by row |
| Temporary tables | Ordinary tables, in a schema that one session claims and its worker sweeps | Rows in the session's memory, which would need a second path for every read, write and migration | Each is a change of the cluster's schema |
| Domains | A column of the base type, and copies of the checks in its table | A variant of `Type`, which every function and cast would have to see through | No arrays of domains, and no domains as arguments |
| `gin`, `gist`, `spgist` | An ordered index, with a notice | An inverted index. The store and the caches take an index to have one entry for each row | Containment scans |

**What went wrong.** A `gin` index in the Flyway sample stopped every worker. The method had no part in that: the migration rewrote a table, added a column and indexed it, and a rewritten table was left out when new columns were declared.
`tests/sql/rewrites.slt` has the case.

The first test of [a copy on an old disk](bugs/new-upstream-on-an-old-disk.md) passed without its fix. Its first commit after the loss fell before the subscription's position, where the older check finds it.

**`citext` [came later](extension-types-and-unique-keys.md).** A `Value` does not know its type, so it needs a variant whose key is the lower case, as that of `1.0` is `1`. Making it `text` would accept duplicates and miss rows.
