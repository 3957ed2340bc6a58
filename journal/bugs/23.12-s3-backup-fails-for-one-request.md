# One lost reply failed a backup to S3, and on a slow link none succeeded

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** The reply to a completion was lost, and the repeated request got `404`. One `400 RequestTimeout` failed a backup too. Under 27 Mbit/s all pieces timed out together.

**Cause.** All repeating was left to the library, which takes those two for final, and gives every request 30 s.

**Fix.** Weir sends the pieces itself, and repeats each request for a minute unless it is refused for good. After a failed completion it looks whether the object is there. The library does not tell how far a request has come, so one that is late is given up, and the server is asked something small. If it answers, all later requests get twice the time, up to an hour.

**Cost.** On a slow link the first pieces are sent several times. A lost reply to the start of an upload leaves an empty one, for the bucket to expire.

**Test.** `a_backup_outlasts_a_refused_piece_and_a_lost_reply` in `crates/weir/tests/backups/buckets.rs`, and the test in `crates/weir/src/backup/bucket/link.rs`.
