# Another table's publication shifted a table's columns

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** On PostgreSQL 18, only a publication that lacked the table had `publish_generated_columns`. After `ADD COLUMN`, the table's values landed one column to the left.

**Cause.** `shapes.sql` asked whether any publication sends generated columns.

**Fix.** It asks the table's own.

**Test.** `only_a_tables_own_publications_say_whether_its_generated_columns_are_sent` in `crates/weir/tests/upstream/generated.rs`. It shows the bug only if PostgreSQL 18 is first in `PATH`.
