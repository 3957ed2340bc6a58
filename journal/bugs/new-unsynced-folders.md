# The path to a store was not synced

**Status:** fixed

**How it showed.** It was found by reading, and confirmed with strace.

**Cause.** A name is durable only once the folder that holds it is synced. Three cases were missed:

- The node's folder was not synced after `store/` was made, so a power loss could take a store that had been reported durable.
- Folders above the log were synced only by the process that made them. That left out an operator's `mkdir`, and a process killed in between.
- A start removed a replaced store without first syncing the removal of its successor's marker. Had the marker come back, the next start would have removed the successor too.

**Fix.** The store and the log both begin with `create_durable_directory`, which syncs their folder and all those above it on the same file system, whether or not they are new.

**Test.** `the_path_to_a_store_is_synced_whoever_made_it` in `crates/store-rocks/tests/system_calls.rs`.
