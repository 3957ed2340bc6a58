//! Forwards a read to its key's [home](crate::home): the gateway's choice of a [route], its [call](gateway), and the home's [answer](guest).

mod gateway;
mod guest;
mod messages;
mod route;

use tokio::time::sleep;

pub use self::gateway::Forward;
pub use self::route::Route;
use crate::home::Progress;
use crate::home::limits::*;
use crate::parts::Views;

impl Views {
    /// Answers other workers' reads, and keeps up with the cluster's size and traffic, for ever.
    pub(crate) async fn serve_as_home(self) {
        let (parts, views) = (&*self.0, self.clone());
        parts.shards.endpoint().serve_promptly(move |read| views.host(read));
        let mut last = Progress::default();
        loop {
            last = parts.homes.review(
                parts.shards.endpoint().address(),
                &parts.cells,
                &parts.metrics,
                &last,
            );
            parts.guest_plans.drop_unused();
            sleep(REVIEW_INTERVAL).await;
        }
    }
}
