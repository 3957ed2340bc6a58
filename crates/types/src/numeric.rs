//! Exact decimals.
/// An exact decimal.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Numeric(i64);
impl Numeric {
    pub(crate) fn sql_cmp(&self, _: &Self) -> std::cmp::Ordering {
        todo!()
    }
    pub(crate) fn heap_size(&self) -> usize {
        0
    }
    pub(crate) fn to_ordered(&self) -> Vec<u8> {
        todo!()
    }
    pub(crate) fn from_ordered(_: &[u8]) -> Self {
        todo!()
    }
}
