# A backup's schema had new fields under the old number

**Status:** fixed

**Found by** a review of the formats.

**How it showed.** Release 0.2 would restore this release's backup, and silently drop its collation `C`.

**Cause.** The number was raised by hand, and that was forgotten.

**Fix.** It follows the version of the cluster's formats, and is now 8.

**Test.** `release_0_2_refuses_an_image_of_this_one` in `crates/sql/tests/sql/image.rs`.

**Cost.** 0.2 cannot restore a backup that was taken through an upgraded worker, even before the raise.
