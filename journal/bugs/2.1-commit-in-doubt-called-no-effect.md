# 2.1 A `COPY`, a `setval` or a redone `UPDATE` committed, and was answered `57P03`

**Status:** fixed

**How it showed.** The gateway lost the log between sending the commit and hearing its verdict. The client was told that there was no effect, so its
retry applied the write twice.

**Cause.** `Worker::submit` took a submission without changed rows for one without effect. A staged load and a `setval` are commands, and an update
that changed nothing at its snapshot is an amendment. `setval` and `weir_cancel_migration` could also fail while waiting for their own entry.

**Fix.** `Submission::only_validates` names every field, so a new one cannot be overlooked. Anything else stays in doubt, unless its caller says that
the doubt is harmless, as a reservation of draws does. Nothing fails after those two have committed. A statement that fails after a part of it took
effect (a `setval` of several rows, a `DROP` that cancelled a migration) gets `40003`.

**Test.** `tools/simulator/src/scene/commits.rs`: the scene `cut-off-at-commit`, which does it to ten kinds of write.
