# `weir salvage` replaced a damaged store by an empty one

**Status:** fixed

**Found by** an independent test of the operator's tools. With one bit flipped in a file's footer, it renamed the store to `corrupt-1` and said that there was no such table.

**Cause.** A worker's open sets aside a store that it cannot read.

**Fix.** [It opens the store read-only](20.13-salvage-wrote-to-the-store.md), and fails with the name of the damaged file.

**Cost.** None.

**Test.** `a_folder_is_left_as_it_was_even_if_its_store_is_damaged`, in `crates/weir/tests/disks/lost_chunks/salvage.rs`.
