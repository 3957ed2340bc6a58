# 2.32 A `COPY` committed before its Sync

**Status:** fixed

**How it showed.** It stayed when a later statement of its batch failed.

**Cause.** The Sync that drivers send behind the Execute, and that a `COPY` ignores, was taken for the end of the batch.

**Fix.** Whether a `COPY` is alone is decided after its CopyDone.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `a_copy_commits_with_the_sync_after_its_rows`
