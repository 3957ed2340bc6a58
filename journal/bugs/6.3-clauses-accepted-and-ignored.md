# 6.3 Clauses were accepted and ignored

**Status:** fixed

**How it showed.** A sequence with `CACHE 1` gave 1 2 3 5 4. The order of `search_path` did nothing. The catalogs showed an index without its `DESC`, `INCLUDE`, class or method.
And `CACHE 0`, `START` twice, `COLLATE` on a number, `FOR UPDATE OF` an unknown name, `ON CONFLICT (id DESC)` and any option of `VACUUM` were accepted.

**Cause.** Each was read from the tree only as far as Weir had a use for it.

**Fix.** What PostgreSQL refuses is refused, with its code. What applications commonly send is honoured: `CACHE 1` draws in order, a read follows `search_path`, and an index of a table or a view keeps its clauses for the catalogs.
Dropping a column of its `INCLUDE` drops an index. A block refuses `VACUUM` and `CONCURRENTLY`. A `search_path` with `information_schema`, which was never searched, is refused.

**Test.** `crates/sql/tests/sql/answers/definitions.sql`, against PostgreSQL; `crates/weir/tests/sessions/guarantees.rs`: `a_sequence_with_a_cache_of_one_is_drawn_in_order` and `what_would_not_be_honoured_is_refused`.

**Cost.** With `CACHE 1`, which dumps of PostgreSQL spell out, each statement that draws waits for the log once more; those that wait on one worker share that. The catalog's encoding changes,
in the log, the store, the protocol and backups. A backup in the previous format is still restored. A column in the `INCLUDE` of a primary key can no longer be dropped, since the key would go with it.
