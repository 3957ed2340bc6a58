# A backup with a large row of escapes could not be restored into nodes of the same size

**Status:** fixed

**How it showed.** On workers of 256 MiB, an array of 11 MB of backslashes, or as large a `jsonb` of control characters, was inserted and backed up. Its restore got `53200`.

**Cause.** A row is limited by its packed size, and `COPY` holds its whole line. Escapes within escapes make that up to nine times as long, and long numbers and `character(n)` far more.

**Fix.** A backup writes such a value in the form that stores keep, if its row's text is over about 1 MiB (`crates/types/src/format/compact.rs`). No line is then much over twice its row.

**Test.** `crates/weir/tests/memory.rs`: `rows_whose_text_is_many_times_their_size_are_backed_up_and_restored`.

**Cost.** Only Weir can read those values from a backup. `weir backup` needs a cluster of its own release. Older backups are read as before, so such a row in one still takes more `--memory` to restore.
