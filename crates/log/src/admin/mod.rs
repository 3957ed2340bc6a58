//! What an operator does to the log from outside: create it, inspect it, drain a worker, replace
//! a voter. The list of voters that is given may be an old one.

mod advice;
mod calls;
mod drain;
mod init;
mod losses;
mod status;

use std::time::Duration;

pub use drain::{drain, shrink};
pub use init::init;
pub use losses::{force_recovery, forget, forget_moved, replace_voter};
pub use status::{LogStatus, VoterRole, VoterStatus, status};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a command waits for a leader.
const PATIENCE: Duration = Duration::from_secs(10);
