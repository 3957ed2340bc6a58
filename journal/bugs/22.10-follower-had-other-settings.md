# A follower had another time zone and search path

**Status:** fixed

**Found by** an independent test of the caveats in the manual. The same query counted another day's orders, or read another table.

**Cause.** The upstream's defaults were given to sessions only at the cutover.

**Fix.** Each session takes them once, at its login or its first statement after the subscription. A value that Weir lacks, or on which two upstreams differ, refuses the reads that [go by it](new-one-setting-refused-every-read.md) until the session has chosen one. Storing them as `ALTER DATABASE` does was rejected: a later change at the upstream could not be told from a user's own.

**Cost.** A follower of a server with `DateStyle = 'ISO, DMY'` or a foreign `lc_time` answers some reads only after one `ALTER DATABASE` for each.

**Left.** The isolation level stays Weir's until the cutover.

**Test.** `a_followers_sessions_have_them_from_the_start`, `a_session_reads_nothing_by_a_default_that_weir_lacks` in `crates/weir/tests/upstream/defaults.rs`.
