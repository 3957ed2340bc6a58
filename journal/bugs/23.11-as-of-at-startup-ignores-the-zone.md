# `weir.as_of` in `PGOPTIONS` ignored the time zone of the database

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** A local time meant another moment than it does in `SET`, so a dump could be hours too old.

**Cause.** The time was resolved while the startup packet was read, before the stored settings.

**Fix.** It is resolved last, after the client has logged in.

**Cost.** None.

**Test.** `a_local_time_in_the_startup_packet_is_in_the_zone_of_the_database` in `crates/weir/tests/watching/past.rs`.
