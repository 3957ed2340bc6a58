# Some documented differences gave another result with no error

**Status:** fixed, from format 3 on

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
