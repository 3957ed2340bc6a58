# 4.3 Beneath a stored table, a write or a build could lose at the leader for ever

**Status:** fixed

**How it showed.** An `UPDATE` of 4,000 stories never committed while one of them got votes. Nor did an `INSERT`, or the build of a view, beside a busy row of 2 kB.

**Cause.** The leader could not derive the changes again, for lack of fuel or of the row. Precedence kept only what had been read, and the rows that were derived from are not reads.
A build also never made its batch smaller, so one whose rows did not fit suspended its own table every time.

**Fix.** Precedence that needs no renewal keeps those rows too (`log/src/conflict/reservations.rs`). A write that still loses while its reads hold suspends the stored tables above it.
A build halves a batch that is too large or too slow.

**Test.** `crates/log/src/conflict/tests/stored.rs`: `precedence_for_one_term_keeps_the_rows_that_were_derived_from`. The scene `write-beside-busy-partner` in `tools/simulator/src/scene/precedence.rs`.

**Cost.** Writers of those rows wait, for 6 s at most. A write of over 3 s that keeps losing to them has its stored tables rebuilt.
