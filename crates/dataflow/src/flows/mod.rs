//! Runs the operators over entries of the stream.

mod amend;
mod replay;
mod run;
mod upcoming;

pub use self::amend::step_after;
pub use self::replay::Effort;
pub use self::run::{Demand, Run};
pub use self::upcoming::Upcoming;
