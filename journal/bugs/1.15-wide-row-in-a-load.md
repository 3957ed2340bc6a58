# 1.15 A backup with a wide row and several indexes could not be restored

**Status:** fixed

**How it showed.** A row of 35 MB in a table with seven indexes failed every restore with "too few replicas".

**Cause.** A staged `COPY` makes a record of the whole row for each index, and put all of one row's records in one message, which outgrew a frame.

**Fix.** A flight is cut between records.

**Test.** `crates/weir/tests/backups.rs`: `a_row_whose_copies_in_its_indexes_outgrow_a_message_is_restored`.
