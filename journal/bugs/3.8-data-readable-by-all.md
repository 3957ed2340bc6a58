# 3.8 A node's rows and verifiers could be read by every local user

**Status:** fixed

**How it showed.** Under the usual umask its folders were 0755, and its files 0644.

**Cause.** Nothing set a mode.

**Fix.** A node sets its umask to 077. At each start it takes others' access away from `--dir`, and from the log or store in it.

**Test.** `crates/weir/tests/command_line.rs`: `a_nodes_folder_is_its_owners_alone_even_if_it_was_not`.
