# 3.3 A role with no grants aborted workers, by a long salt or a wide `COPY`

**Status:** fixed

**How it showed.** A login under a role whose verifier had a salt of 24 KB, or a `COPY` of 15,000 columns, panicked the worker.

**Cause.** `pgwire` refuses to frame a message beyond limits of its own, and that refusal was taken to be impossible.

**Fix.** Weir frames every message itself. A salt has at most 64 bytes, any result 1,664 columns, and a statement 65,535
parameters.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `a_verifier_with_a_long_salt_is_refused`, and
`crates/weir/tests/sessions/transcripts.rs`, `small_things_that_drivers_rely_on`
