//! The partially stateful dataflow: the operators of materializations, their holes and their upqueries.
//!
//! A materialization has no rows in the store and no changes in the log. A worker keeps those of its keys
//! that pay for themselves, and every other key is a hole, which a read fills by an upquery.
