# A `COPY` of short lines got `54000` if a default was long

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** 80,000 ids were refused, and not staged, by a table with a default or a generated column of 1,000 bytes.

**Cause.** The choice to stage took 16 bytes for each such column.

**Fix.** It computes them for the first, the middle and the last line so far, and takes the median for all. To go by the last alone staged a small `COPY` that ended with a long line.

**Cost.** It is still a guess, which a volatile default or very uneven rows can defeat. `SET weir.copy = 'staged'` then helps.

**Test.** `short_lines_are_staged_if_their_defaults_or_generated_columns_are_long` in `crates/weir/tests/loads.rs`.
