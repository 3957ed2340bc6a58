//! How long work shares threads with other work. Nothing here knows of rows.

mod blocking;
mod own_task;
mod patience;
mod quantum;
mod semaphores;

pub use self::blocking::{BlockingPool, Movable};
pub use self::own_task::on_own_task;
pub use self::patience::Patience;
pub use self::quantum::Quantum;
pub use self::semaphores::Semaphores;
