# A restore had no room to compute a `CHECK` or an index's condition that a row had passed

**Status:** fixed

**How it showed.** An independent audit gave a table with an array of 275,000 booleans `CHECK (length(to_jsonb(a)::text) > 0)`, on a worker of 128 MiB. Its backup could not be restored into the same: `53200`. A unique index with that condition did the same.

**Cause.** The migration that adds such a condition holds only the row. A load also holds its line and its flights, and so has less left.

**Fix.** A condition that calls a function, casts or makes an array comes with the restore's last step, as [one on the clock](1.14-check-on-the-clock.md) does (`is_plain` in `crates/sql/src/ddl/restore/mod.rs`). Such a check is not applied to the rows again. Such an index is built as it was at first, which takes as much memory as it did then. It comes before the foreign keys: at first it did not, and an index that was made for one of those could have its name.

**Test.** `crates/weir/tests/backups.rs`: `a_row_is_restored_though_a_load_has_no_room_to_compute_its_check`. `crates/sql/tests/sql/image.rs`: `a_unique_index_whose_condition_makes_values_comes_after_the_rows` and the next.

**Cost.** For those checks a restore relies on the backup's checksums. Such an index takes one more pass over its table, and becomes its newest.
