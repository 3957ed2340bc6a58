# A `name` or a `"char"` that was too long was cut, in the binary format too

**Status:** fixed

**How it showed.** An independent audit sent a binary parameter of 64 bytes as a `name`, and one of two as a `"char"`. Both were cut. PostgreSQL does that only to text, and gives `42622` and `22P03`.

**Cause.** Their binary format was read as their text is.

**Fix.** It checks their length (`crates/types/src/format/binary.rs`).

**Test.** `a_name_or_a_char_that_is_too_long_is_refused_and_not_cut`, in that file.

**Cost.** None.
