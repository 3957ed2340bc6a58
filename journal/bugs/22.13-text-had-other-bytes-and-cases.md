# Text from another encoding had other lengths and hashes, and two letters other cases

**Status:** fixed

**Found by** an independent test of the cutover. `md5` and `length` differed under `LATIN1` and `SQL_ASCII`, and `upper` for `ƛ` and `ɤ`.

**Cause.** The encoding counted only for order and case. Weir's Unicode is newer than most C libraries.

**Fix.** A table is marked with its encoding. Each function of text goes by strings, characters or bytes, and one that is not listed counts as bytes. For cases, the upstream is asked which letters differ, and a column is marked before a row with one can be read. Refusing `lower` on every follower was rejected, and a second set of case tables would need one for each Unicode version.

**Cost.** Those calls get `0A000`. One such letter in a column refuses its `lower` and `ILIKE`, and the views that use them, until `COLLATE "C.utf8"` is asked for. After an upgrade each followed table is scanned once.

**Left.** Such a letter in a literal or a parameter, classes such as `[[:alpha:]]` for newly assigned characters, and the order of a `jsonb`'s keys in another encoding. Tables that were cut over under 0.4 have no mark.

**Test.** `what_goes_by_another_encoding_is_refused_until_that_is_given_up`, `a_letter_that_the_upstream_may_not_know_gets_its_cases_or_a_refusal` in `crates/weir/tests/upstream/meaning.rs`. `rows_from_before_an_upgrade_are_searched_for_letters_with_other_cases` in `crates/weir/tests/upstream/collations/mod.rs`.
