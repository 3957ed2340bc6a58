# An ordered `DISTINCT` aggregate of a `regtype` is refused

**Status:** open

**Found** while the [silent differences](new-silent-differences.md) were being fixed, and caused by that fix.

**How it shows.** `json_agg(DISTINCT t ORDER BY t)` of a `regtype` gets `42P10` once the database has types of its own. PostgreSQL runs it. Cast both to `text`.
