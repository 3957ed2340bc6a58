# Each write copies a generated table

**Status:** open

**Found by** an independent test of the fixes of following.

**How it showed.** Each write has a followed table copied again, if a generated column reads a type in a schema that Weir's role may not use.

**Cause,** from reading the code. The new check in `upstream/src/apply/generated.rs` names the type, and its refusal is answered by a copy.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/each_write_copies_a_generated_table.py`, which is expected to fail.
