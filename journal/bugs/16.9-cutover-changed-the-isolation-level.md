# A cutover changed the default isolation level

**Status:** fixed

**Found by** an independent test of release 0.3.

**How it showed.** A client that sets no level and never retries got `40001`. The time zone and the search path changed too, with no error at all.

**Cause.** Nothing read the upstream's defaults.

**Fix.** [They are kept, or the cutover is refused](../keeping-the-upstreams-defaults.md).

**Test.** `crates/weir/tests/upstream/defaults.rs`.
