# SIGHUP killed a node

**Status:** fixed

**Found by** an independent test of release 0.3.

**How it showed.** A reload, or a closed terminal, ended a voter or a worker with no line in its log.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** A node logs it, and reloads its certificates. Files that merely parse are not enough: a folder from another authority would cut the node off at its next connection. So the new certificate must name the node, and pass both the old authorities and the new, as it does at each step of a change of authority. `weir up` goes on too.

**Test.** `sighup_ends_neither_up_nor_its_nodes` in `crates/weir/tests/command_line.rs`, and `sighup_reloads_the_certificates_unless_they_are_bad` in `security.rs`.
