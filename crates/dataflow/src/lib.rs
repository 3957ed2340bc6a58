//! Incremental operators with partial state.
