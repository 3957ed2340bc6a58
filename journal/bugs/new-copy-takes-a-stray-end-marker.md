# `COPY` took a stray end marker for a full stop

**Status:** fixed

**How it showed.** In the text format, `a\.b` was stored as `a.b`. PostgreSQL refuses the file, which was not escaped for `COPY`.

**Cause.** Only a line that was nothing but `\.` was looked at. Elsewhere it was an escape like any other.

**Fix.** It is `22P04`, as in PostgreSQL 18.

**Test.** `bad_data_gets_its_code` in `crates/postgres/src/copy/decode.rs`.
