//! What the log carries, and the state that it adds up to.
