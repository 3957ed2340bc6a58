//! What keeps a read from being answered at once, be it this worker's own or a guest's.

use tokio::sync::watch;
use weir_types::Position;

use crate::outcome::Outcome;
use crate::scheduler::Turn;

/// Where the outcome of a fill that is under way will be. The fill lasts for as long as anyone has this.
type Flight = watch::Receiver<Option<Outcome>>;

/// A read's floor, and its ceiling.
pub(crate) type Bounds = (Position, Position);

pub(crate) enum Obstacle {
    /// The cells are behind its floor.
    Lag,
    Turn(Turn),
    Flight(Flight),
}
