# Some documented differences give another result with no error

**Status:** open

**Found by** reading the documented differences.

| What differs | To try |
|---|---|
| Inside text, JSON or a row, an interval ignores `IntervalStyle` | Write the style into the cast, as the resolver writes the zone |
| A repeated group in a non-greedy pattern captures another round | Refuse to extract by such a pattern |
| `pg_typeof` of a domain gives its base type | Use the domain that the binder already tracks |
| `hstore` values sort as `jsonb` does | Refuse to order them |
| A constraint's oid is its place in a list, and so changes with other DDL | Store an id with each constraint |
| A generated column is computed again when its type changes | Cast its old values |

None of these has been attempted.

**Expected failure.** `tests/known-bugs/documented_differences_are_silent.py` shows the first three.
