//! The ways in which an index is read by key, the changes to one key, and the tests that tell which keys a change reaches.

mod difference;
mod filter;
mod ranking;
mod shape;
mod tested;

pub use self::difference::{Amended, Difference};
pub use self::filter::{Family, Filter, Probe};
pub use self::ranking::CountRanking;
pub use self::shape::{Delta, Part, Patch, Shape, ShapeId};
pub use self::tested::{FlowTests, Span, Tested};
