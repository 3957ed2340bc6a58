# 1.16 `COPY` succeeded having dropped or merged rows

**Status:** fixed

**How it showed.** A CSV file with a header, whose lines ended in a carriage return, gave `COPY 0`. Data after a binary trailer
was thrown away, and so was all after a CSV line that held `\.`.

**Cause.** Only a newline ended a line, and nothing was looked at after an end marker.

**Fix.** As in PostgreSQL, the first line says how all end, and any other ending is `22P04`. So is data after a trailer. In CSV,
`\.` is a value, as in PostgreSQL 18, unless it is the very last line, which is what an older psql sends.

**Test.** `crates/postgres/src/copy/decode.rs`, `no_line_is_dropped_or_run_together_with_another`

**Cost.** Data with mixed line ends is refused, as PostgreSQL refuses it.
