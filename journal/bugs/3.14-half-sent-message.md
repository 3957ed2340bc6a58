# 3.14 A half-sent message took the room for all large ones

**Status:** fixed

**How it showed.** After a few headers from any role, every other message of over 64 KiB waited 30 s and was refused.

**Cause.** Room was given for the length that a header announced, and nothing timed the rest.

**Fix.** A message asks for room only when 16 KiB of it have come. While others wait, a client that holds room must keep up 1
MiB/s, and may fall behind by 3 s. Otherwise its message gets `57P03`, or, if it is the reply that it does not take, its
connection ends. The same
holds for the room of a long text's syntax tree. Accepted sockets have TCP keepalive.

**Test.** `crates/weir/tests/sessions/harm.rs`, `a_large_message_that_stops_halfway_gives_up_its_room` and
`a_client_that_does_not_read_gives_up_the_room_for_its_long_text`. At first a client that sent steadily but too slowly lost its
connection instead, at a flush that had nothing to wait for: `a_large_message_that_trickles_in_is_refused_and_keeps_its_connection`

**Cost.** A client on a slow link can be refused a large message while the worker is short of room for them.
