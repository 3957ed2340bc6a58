# 3.4 A stranger with no certificate stopped nodes through the HTTP port

**Status:** fixed

**How it showed.** 2,500 unfinished requests took a node of 256 MiB to 1 GiB. Idle connections used up its descriptors, and a voter then panicked at its next append.

**Cause.** Nothing bounded how many connections had proved nothing, or for how long, and each could buffer 400 KB. The node port had no cap either, and the SQL port's was over 20,000.
The log took `EMFILE` for a failed disk.

**Fix.** All three ports admit through `PendingConnections`: a cap that follows memory and descriptors, 15 s for each, and the oldest gives way to a newcomer after a short grace.
An HTTP head may be 32 KiB, and a TLS handshake 20 KiB. Sessions and the store's files leave descriptors free, and the log waits if there is none.

**Test.** `crates/weir/tests/security.rs`: `strangers_hold_few_connections_of_any_port_and_others_are_served_meanwhile`, `a_voter_that_has_no_descriptor_left_waits_for_one`; and those in `crates/net/src/pending.rs`.

**Cost.** A client has 15 s to log in, where it had 60. In a crowd that fills the port, one that is silent for some seconds is turned away. An idle HTTP connection with no credentials is closed. Under a low limit on open files a worker serves fewer sessions than `--max-connections`.
