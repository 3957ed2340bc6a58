# 3.20 One small value made every backup fail

**Status:** fixed

**How it showed.** A `jsonb` of 30 times `1e131071` was stored, and then could not be sent: "a row may be at most 128 MiB". Nor could 13 elements of `char(10485760)[]`.

**Cause.** The work of printing a value was taken for its size. And the limit on sending a row was not applied to writing it.

**Fix.** The limit goes by bytes, and a write is held to it too. The defaults of a table's added columns, by which old rows grow unwritten, may take 32 MiB.

**Test.** `crates/weir/tests/backups.rs`: `a_row_is_refused_or_can_be_backed_up_and_restored`.
