# 12.7 A dropped user who had done `SET ROLE` went on reading, watching and writing

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** Its ordinary statements were refused, but not its cached reads, pipelined writes or watches.

**Cause.** Only the general path looked at the role that had logged in.

**Fix.** [Every path admits a statement in one way](../admitting-statements.md). A user who has lost the membership behind its `SET ROLE` is refused too.

**Test.** `crates/weir/tests/sessions/admission.rs`, `every_way_in_is_closed_to_a_user_who_may_no_longer_have_the_role`.

**Cost.** A cached read under `SET ROLE` looks up the user's memberships. Different users with one role no longer share a watch's computation.
