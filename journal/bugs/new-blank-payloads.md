# Raft is given entries with blank payloads

**Status:** harmless with openraft 0.10.2, which `Cargo.toml` pins exactly

`try_get_log_entries` gives ids alone, so that a restart does not hold the whole log in memory. If such an entry reached a follower or the ledger, a write would be lost.
These are all of that version's readers of the log, outside its tests:

| Caller | What it uses |
|---|---|
| `replication/stream_state.rs` | Payloads. It calls `limited_get_log_entries`, which we override to give them |
| `core/sm/worker/reader.rs`, through `entries_stream`, and the replay in `storage/helper.rs` | They pass entries to `Ledger::apply`. That takes only the id, reads the entry itself, and asserts that the ids match |
| `get_log_id`, from `storage/helper.rs` and `engine/log_id_list.rs` | The id |
| The search for a membership in `storage/helper.rs` | Entries that change Raft's members. Weir writes none: seats are fixed, and the base has them |
| `try_get_log_entry`, `leader_bounded_stream` | Nothing calls them |

Check that list again before taking another version.

**Test.** `followers_are_sent_the_contents_of_entries` in `crates/log/tests/simulation/main.rs` compares a follower's whole log with what the first leader gave out.
