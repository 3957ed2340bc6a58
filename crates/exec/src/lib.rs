//! One-off queries and writes over a snapshot.
