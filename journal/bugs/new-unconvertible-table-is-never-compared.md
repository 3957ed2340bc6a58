# After the upgrade, a followed table with a value that its new type refuses was never compared

**Status:** fixed

**Found by** an independent test of upgrades.

**How it showed.** Release 0.2 had kept an array of a domain as `text`, and one such array began at index 0. The cutover was refused for ever, since the table was "yet to be compared".

**Cause.** The comparison waited for the column to get its own type (`upstream/src/upgrade.rs`), and that rewrite failed on the same row every time.

**Fix.** After an error about a value, the table is compared with the types that it has, and the cutover names the column. The rewrite is tried again at growing intervals, in case the value has gone.

**Test.** `crates/weir/tests/upstream/upgrade.rs`: `a_table_is_compared_although_a_value_does_not_fit_its_own_type`.
