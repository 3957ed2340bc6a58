# Text from another encoding had other lengths and hashes, and two letters other cases

**Status:** partly fixed. Characters that the upstream's Unicode lacks altogether still differ

**Found by** an independent test of the cutover. `md5` and `length` differed under `LATIN1` and `SQL_ASCII`, and `upper` for `ƛ` and `ɤ`.

**Cause.** The encoding counted only for order and case. Weir's Unicode is newer than most C libraries.

**Fix.** A table is marked with its encoding. Each function of text goes by strings, characters or bytes, and one that is not listed counts as bytes.

**A failed attempt.** The upstream was asked which letters differ, and a column was marked before a row with one could be read. An independent test showed that any user of the application could then stop its logins for good, by typing `ɤ` once into a `citext` column. That was worse than the bug, so it was taken out.

**The second attempt** refuses nothing. The upstream is asked which of the letters that it knows have no capital there, each table is marked with those, and `upper` and `initcap` leave them alone. Refusing the call that meets such a letter would still let one row fail every scan.

**Cost.** Calls that go by another encoding get `0A000`. At the upgrade, a followed table's indexes on `upper` or `initcap` are built again. Each reading of the upstream's schema takes one more query.

**Left.** Cases and classes of the characters that the upstream's Unicode lacks altogether, which would take its tables for `lower`, `citext` and regular expressions too. A column whose collation has cases in a database whose default does not. The order of a `jsonb`'s keys in another encoding. Tables that were cut over under 0.4 have no mark.

**Test.** `what_goes_by_another_encoding_is_refused_until_that_is_given_up` and `a_letter_has_a_capital_only_if_it_has_one_at_the_upstream` in `crates/weir/tests/upstream/meaning.rs`.
