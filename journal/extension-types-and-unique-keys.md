# Extension types and the rarer unique keys

**The problem.** The migrations and queries of a dozen open-source applications were run on Weir and on PostgreSQL. Many stopped at a type, a constraint or a catalog column that Weir lacked.
The alternatives below were weighed and not built, and nothing here was timed.

| Construct | Built as | Not built | What the choice costs |
|---|---|---|---|
| `citext` | A variant of `Value` whose key is its lower case | `text` with other operators. A value does not know its type, so indexes, joins and groups would have told `a` from `A` | Each comparison folds the case |
| `hstore` | A `jsonb` object of strings, with its own input and output | A variant of its own | It does not have PostgreSQL's order |
| Ranges | A record that sorts as the range does | A variant of its own | Each function unpacks the record |
| `DEFERRABLE UNIQUE` | A write that repeats a key sets a flag. If it is set, the check looks up the keys of all the rows written | A list of suspect keys, as foreign keys have, which savepoints and schema changes would have to keep right | A transaction that repeats one key checks them all |

A table's rewrite checks a deferrable key at once, since its rows reach no commit of the session's. The first version let them through.

**Dumps.** `pg_dump` empties `search_path`, and PostgreSQL then silently compares `citext` as `text`. So definitions are printed with `OPERATOR(public.=)` when the extension is not on the path. Swapping the operator's token was not enough: it missed `IN`, `BETWEEN` and rows, and fell back to the bare text where precedence changed. `bind/qualify.rs` now rewrites whole expressions, binds the result, and refuses one that differs.

**Absent functions.** `absent.txt` lists PostgreSQL's functions that Weir lacks, so that they get `0A000` and only a misspelling gets `42883`.

**Left out: an interpreter for `DO` blocks.** One was written, in about 1,000 lines. With it, all 230 statements of one authentication server's migrations ran, and without it 23 fail.
It would have been half of PL/pgSQL, with handlers that cannot catch what Weir finds only at the commit. The other applications that use the language need triggers too.
