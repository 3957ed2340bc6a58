# A deeply nested value in a compact `COPY` stopped the worker

**Status:** fixed

**How it showed.** An independent audit sent `COPY ... (weir_compact)`, as a superuser, a `jsonb` of three million nested arrays. The worker overflowed its stack.

**Cause.** [That form](new-row-of-escapes-not-restored.md) was decoded with no bound on its depth.

**Fix.** It is decoded on a bounded stack, like other bytes from outside, and a document of over 128 levels gets `22P04`.

**Test.** `crates/types/src/format/compact.rs`: `a_document_that_is_too_deep_is_refused`.

**Cost.** None.
