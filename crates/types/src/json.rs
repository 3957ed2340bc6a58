//! Documents.
#![allow(missing_docs)]
use crate::*;
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum Json {
    Null,
    String(Text),
    Number(Numeric),
    Bool(bool),
    Array(Vec<Json>),
    Object(Vec<(Text, Json)>),
}
impl Json {
    pub(crate) fn sql_cmp(&self, _: &Self) -> std::cmp::Ordering {
        todo!()
    }
    pub(crate) fn heap_size(&self) -> usize {
        0
    }
    pub(crate) fn rank(&self) -> u8 {
        todo!()
    }
}
