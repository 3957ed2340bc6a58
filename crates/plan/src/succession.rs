//! What the changes of a commit do not tell: which row is which.
//!
//! A change has only the rows that a primary key had before and after. A row that gets another key looks like a deletion
//! and an insertion, and a row that is replaced looks like an update, or like no change.

use serde::{Deserialize, Serialize};
use weir_types::{Key, PackedRow, TableId};

/// A row that a commit has given another primary key, or has put in the place of another row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Succession {
    /// The row's table.
    pub table: TableId,
    /// The values of its primary key after the commit.
    pub key: PackedRow,
    /// Its primary key before the commit, unless that has inserted it.
    pub from: Option<Key>,
}

impl Succession {
    /// About how many bytes it takes in a message.
    pub fn size(&self) -> usize {
        8 + self.key.as_bytes().len() + self.from.as_ref().map_or(0, |key| key.as_bytes().len())
    }
}
