# Some documented differences gave another result with no error

**Status:** fixed

**Found by** reading the documented differences.

| What differed | Fix | Cost |
|---|---|---|
| Inside text, JSON or a row, an interval ignored `IntervalStyle` | The resolver writes the style into the conversion. Plain views and defaults follow their reader | A statement that prints an interval is bound anew for each execution |
| A repeated group in a non-greedy pattern captured another round | Taking text by such a pattern gets `0A000`. The test is a call around the pattern, so the checks and indexes of 0.2 keep their meaning | A pattern that is no constant is read twice |
| `pg_typeof` of a domain gave its base type | It gives the domain. Through `CASE`, `coalesce` and the like, or in a definition, it gets `0A000` | |
| `hstore` values sorted as `jsonb` does | `ORDER BY` one gets `0A000` | |
| A constraint's oid was its place in a list, so other DDL gave it to another constraint | It is a hash of the table's oid and the name | It changes with the name, and says nothing of age |
| A generated column was computed again when its type changed | The rewrite also casts each old value, and fails with `0A000` if the two differ | |

The interval's style was first to be a part of the search path, which already keys the cached bindings. But routines store their paths, so that would have changed the backup's layout.

**Test.** `crates/weir/tests/sessions/differences.rs`.

## Rarer forms

An independent test of those fixes found more, and about 150 further statements were then run on both databases.

| What differed | Fix |
|---|---|
| `pg_typeof` of a domain gave the base type through `UNION`, `USING`, `VALUES`, `lag`, arrays, fields and a writing `WITH` | The first fix listed the forms that may hide a domain, and missed twenty. The binder now lists those that surely have none. Any other gets `0A000` if the statement has met a domain over that type (`sql/src/bind/domain.rs`) |
| `pg_typeof` of a row was `2249` | `0A000` |
| A user's type or a `regclass` was a number in `RETURNING`, `||`, `format`, JSON and `citext`, or when stored as text | All go through `Binder::printable`. Within an array or a row they were first refused, and are [now named](#names-within-arrays-and-records) |
| `iso_8601` was ignored by a cast to `citext`, an argument of `EXECUTE`, and a constant in a view whose text lacks the word `interval` | They follow the session. Any definition that depends on the formats is now bound again for its reader |
| It was also ignored by `ALTER COLUMN ... TYPE`, `ADD COLUMN ... DEFAULT`, checks and materialized views | `0A000` under that style. To follow it, a statement that waits in the log would have to carry the style |
| A generated `numeric(10, 2)` that became `numeric` had `1.5` for `1.50` | The rewrite compares the two as text, and so gives `0A000` |
| `x NOT IN (SELECT ...)` took the subquery's advisory locks though there was no `x`. So did a test against a subquery with `LIMIT 1` | Such a subquery is gated on its outer rows, like others. Its test had been merged into the join, which hid that it was a subquery's value |
| A parameter's default of `current_setting('search_path')` gave its function's own path | It gives the caller's |

**Left, and no wrong answer.** A shared query of one row that only draws may leave a gap in its sequence: to refuse it broke plain inserts.
Some statements are refused that need not be: about 6% of random readers of a shared query with effects, `ON CONFLICT` on an index of 0.2 whose pattern is no constant, and a view of 0.2 that sorts by an `hstore`.

**What the last fix broke.** Only the whole of `make test` showed these.

- To learn whether a value may be of a domain, the binder listed the domains for every expression, and that counted as a read of the whole catalog. So any change of the schema bound every statement again, and failed a transaction that had called `current_schema()`. The list now reads only the domains.
- A table with a column of `regtype[]`, or of records as 0.2 could store, could not be read or backed up if a value named a type of the user's. For a while such values were printed with the oid again, as in 0.3.
- `pg_typeof(ROW(1))` was refused, although `record` is right for it.

## Names within arrays and records

A built-in now walks a value beside a constant of the same shape, and looks each oid up in the binder's list. So `regtype`, `regclass` and `regnamespace` have their names at any depth, and an oid that names nothing keeps its digits.

| Also found | Fix |
|---|---|
| What `COPY TO` now prints must be read back | `COPY FROM` and a cast to `regtype[]` look the names up |
| A binary `COPY TO` wrote a `regtype` as text, and `COPY FROM` wanted the oid | Binary copies and backups keep the oids |
| A view printed a stored `regtype` as its oid, even outside an array, unless its own text named an enum | A definition outlasts any list of names, so that row gets `0A000`. A view that 0.3 planned has no such test, and is refused as a whole until it is made again. So is a write to a table with such a check or generated column, which at first went on by the oid and so let `'mood'` pass `kind::text <> 'mood'`. A restore is not, since its rows have passed that check |

The two built-ins are declared volatile, though they are not. That keeps them out of filters sent to stores, and out of stored plans, where a node of 0.3 could not decode them. The cost is that such a query is never cached.
A cast through a made-up enum would have needed no new built-in, but fails on the oid of a dropped type.
