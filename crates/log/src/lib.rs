//! The replicated log and the stream.
