//! The row that operators pass around: immutable, and shared rather than copied.

use std::borrow::Borrow;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::value::shared_slice_size;
use crate::{Key, Value};

/// A row of values. Compared and hashed by identity, as [`Value`] is.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Row(Arc<[Value]>);

impl Row {
    /// The key made of these columns.
    pub fn key(&self, columns: &[usize]) -> Key {
        Key::of(columns.iter().map(|&column| &self[column]))
    }

    /// The bytes that this row holds beyond its own size, counting shared ones in full.
    pub fn heap_size(&self) -> usize {
        shared_slice_size(self)
    }
}

impl Deref for Row {
    type Target = [Value];

    #[inline]
    fn deref(&self) -> &[Value] {
        &self.0
    }
}

impl Borrow<[Value]> for Row {
    fn borrow(&self) -> &[Value] {
        self
    }
}

impl FromIterator<Value> for Row {
    fn from_iter<I: IntoIterator<Item = Value>>(values: I) -> Self {
        Self(values.into_iter().collect())
    }
}

impl From<Vec<Value>> for Row {
    fn from(values: Vec<Value>) -> Self {
        Self(values.into())
    }
}

impl From<&[Value]> for Row {
    fn from(values: &[Value]) -> Self {
        Self(values.into())
    }
}

impl<const N: usize> From<[Value; N]> for Row {
    fn from(values: [Value; N]) -> Self {
        Self(values.into())
    }
}
