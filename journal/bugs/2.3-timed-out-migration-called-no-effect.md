# 2.3 A migration that timed out was answered `57P03`, and was then published

**Status:** fixed

**How it showed.** The timeout came while the gateway was cut off. It could not have the migration aborted, and the other workers saw it through.

**Cause.** The failure of the abort, which had no effect, was passed on as that of the statement.

**Fix.** The wait for a declared migration gives an `Option` of the outcome that the log has recorded, so it cannot pass an error of its own on.
Without an outcome the answer is `40003`, as it is if the worker stops meanwhile.

**Test.** `tools/simulator/src/scene/commits.rs`: the scene `timeout-while-cut-off`.
