//! Runs the operators over entries of the stream.

mod amend;
mod demand;
mod lookups;
mod rehearse;
mod replay;
mod run;
mod upcoming;

pub use self::demand::Demand;
pub use self::lookups::{Answer, Kind, LookupLimits};
pub use self::replay::Effort;
pub use self::run::Run;
pub use self::upcoming::Upcoming;
