# A `COPY` of short lines got `54000` if a default was long

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** 80,000 ids were refused, and not staged, by a table with a default or a generated column of 1,000 bytes.

**Cause.** The choice to stage took 16 bytes for each such column.

**Fix.** It computes them for the latest line, and takes that for all.

**Cost.** It is still a guess, which a volatile default or very uneven rows can defeat. `SET weir.copy = 'staged'` then helps.

**Test.** `short_lines_are_staged_if_their_defaults_or_generated_columns_are_long` in `crates/weir/tests/loads.rs`.
