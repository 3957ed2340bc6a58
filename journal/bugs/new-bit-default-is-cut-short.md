# A default of type `bit` or `bpchar` was cut to a length of one

**Status:** fixed

**Found by** an independent test of SQL.

**How it showed.** A function's `b bit(3) DEFAULT '101'` gave `1`. After `ALTER ... TYPE text`, the default `'abc'` of a `bpchar` column gave `a`.

**Cause.** Both are kept as text, with a cast that was written as the type is displayed. In a cast, a bare `bit` or `character` has a length of one.

**Fix.** All that writes a cast uses `Type::in_cast`. A function's default that 0.2 has stored so is read with its whole length. A column's default that was cut must be set again, since a user might have written the same.

**Test.** The ends of `tests/sql/routines.slt` and `rewrites.slt`, and `a_bit_string_that_release_0_2_stored_keeps_its_length`.
