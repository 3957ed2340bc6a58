# Some documented differences gave another result with no error

**Status:** partly fixed, from format 3 on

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

## What is left

An independent test of these fixes found rarer forms. No fix has been tried for them.

- `pg_typeof` of a domain gives the base type through `UNION`, `USING`, `VALUES` and `lag`. That of a domain or an enum is a number in `RETURNING`, `||`, `format` and JSON.
- `iso_8601` is ignored by a cast to `citext`, an argument of `EXECUTE`, `ALTER COLUMN ... TYPE`, and a constant in a view or a default whose text lacks the word `interval`.
- A generated `numeric(10, 2)` that becomes `numeric` has `1.5` for `1.50`.
- `x NOT IN (SELECT ... FROM shared)` can take the advisory locks of `shared` though there is no `x`. A shared query of one row that only draws may leave a gap in its sequence: to refuse it broke plain inserts.
- The fixes also refuse more than they must: about 6% of random readers of a shared query with effects, and `ON CONFLICT` on an index of 0.2 whose pattern is no constant.
  So do `pg_typeof(coalesce(domain_column, 0))` and a view of 0.2 that sorts by an `hstore`. A parameter's default of `current_setting('search_path')` now gives its function's own path.

`tests/known-bugs/small_differences_remain.py` shows some, and is expected to fail.
