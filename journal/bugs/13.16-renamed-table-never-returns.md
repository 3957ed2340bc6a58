# 13.16 A table never returned after a rename, a swap of names, or a change of an enum

**Status:** fixed

**Found by** independent tests of following.

**How it showed.** Its views got `55000` for good, and the table under the new name was never made.

**Cause.** A copy knew tables, indexes and enums by name, rebuilt one table at a time, and replaced an enum for any renamed label.

**Fix.** Tables are paired by identity and renamed together, in one entry with the list of unreadable tables. Enums and labels are renamed in place.
An index that has a wanted name steps aside. Tables that cannot be rebuilt alone are rebuilt together. See [following by
identity](../following-by-identity.md).

**Cost.** Renaming a table while it is being copied begins that copy again.

**Test.** `crates/weir/tests/upstream/identity.rs`: `views_and_grants_stay_with_their_tables_and_labels`, and `migrations.rs`.
