//! How one build of Weir reads what another has written.

pub mod tagged;
