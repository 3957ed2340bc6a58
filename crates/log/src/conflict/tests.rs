//! The conflict check, without a network.
