# Text from another encoding had other lengths and hashes, and two letters other cases

**Status:** partly fixed. `upper` of a letter that has a capital only in newer Unicode still differs

**Found by** an independent test of the cutover. `md5` and `length` differed under `LATIN1` and `SQL_ASCII`, and `upper` for `ƛ` and `ɤ`.

**Cause.** The encoding counted only for order and case. Weir's Unicode is newer than most C libraries.

**Fix.** A table is marked with its encoding. Each function of text goes by strings, characters or bytes, and one that is not listed counts as bytes.

**A failed attempt.** The upstream was asked which letters differ, and a column was marked before a row with one could be read. An independent test showed that any user of the application could then stop its logins for good, by typing `ɤ` once into a `citext` column. That was worse than the bug, so it was taken out. Another attempt should refuse only the call that meets such a letter.

**Cost.** Those calls get `0A000`.

**Left.** Those letters, classes such as `[[:alpha:]]` for newly assigned characters, and the order of a `jsonb`'s keys in another encoding. Tables that were cut over under 0.4 have no mark.

**Test.** `what_goes_by_another_encoding_is_refused_until_that_is_given_up` in `crates/weir/tests/upstream/meaning.rs`.
