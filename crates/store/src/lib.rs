//! Shards of tables and indexes on disk.
