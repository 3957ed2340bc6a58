//! The physical plan of a view.

use serde::{Deserialize, Serialize};

/// The operators that maintain a reader.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Flow {}
