# 2.9 Two statements shared one cached answer

**Status:** fixed

**How it showed.** After any connection had run `SELECT 0 FROM v`, `SELECT '{}'::int[] FROM v` gave `0`. A reader could plant an answer for another's statement.

**Cause.** An answer is named by a digest of what `Hash` writes for its program. `Value` wrote no kind, so an integer, a timestamp, a float and an empty array could write the same eight bytes.

**Fix.** It writes its kind first. All else in a program has a derived `Hash`, or writes a string or a length first, so no two programs write the same.

**Test.** `crates/weir/tests/sessions/sharing.rs`: `statements_whose_constants_have_the_same_bytes_share_no_answer`.
