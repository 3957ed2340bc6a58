//! Time.
#![allow(missing_docs)]
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}
impl Interval {
    pub(crate) fn span(&self) -> i128 {
        todo!()
    }
    pub(crate) fn from_span(_: i128) -> Self {
        todo!()
    }
}
