//! Decides which keys of materializations become cells.

mod crew;
mod toll;

pub use self::toll::Tolls;
