//! Calls between nodes, real or simulated.
