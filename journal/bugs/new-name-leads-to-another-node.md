# A name that had once led to another node did so for good

**Status:** fixed

**How it showed.** Two voters restarted at each other's IP addresses, a second before their names followed. They never found each other again, and the log had no leader.

**Cause.** A name is looked up only for a new connection. The wrong node refuses or answers every call, so the connection never failed.

**Fix.** A caller opens by saying whom it seeks, and any other node says so. Two seconds later that connection takes no more calls, and ends after its last.

**Test.** `crates/net/tests/calls.rs`: `a_name_that_has_led_to_another_node_is_tried_anew`.

**Cost.** The protocol has changed. A node that knows another only by a second spelling of its name connects anew every two seconds.
