# Generated value depends on the writers setting

**Status:** open

**Found by** an independent test of the fixes of following.

**How it showed.** A followed column that is generated by a cast to text differs if the upstream sets `extra_float_digits` or `bytea_output`.

**Cause,** from reading the code. `upstream/src/apply/generated.rs` evaluates the expression again under Weir's settings.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/generated_value_depends_on_the_writers_setting.py`, which is expected to fail.
