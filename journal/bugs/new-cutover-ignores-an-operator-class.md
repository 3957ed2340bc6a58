# The cutover ignored an operator class

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** A unique index of `citext` under `text_pattern_ops` became caseless without a word, and `ON CONFLICT DO NOTHING` dropped a valid row.

**Cause.** Weir compares a key by its type, and the cutover did not look at the class.

**Fix.** A unique index whose class has another equality than its type's default [refuses the cutover](../a-cutover-that-refuses.md).

**Cost.** Such an index must be replaced at the upstream, or its exact meaning given up.

**Test.** `crates/weir/tests/upstream/cutover.rs`: `it_is_refused_for_an_operator_class_with_an_equality_of_its_own`.
