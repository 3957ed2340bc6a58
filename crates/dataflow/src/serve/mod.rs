//! Answers other workers.

mod limits;
mod recall;
mod warming;

use std::sync::Arc;

pub use self::limits::MAX_RECALLS;
use self::warming::CountCells;
use crate::fill::Filler;
use crate::tasks::on_own_task;

impl Filler {
    /// Answers other workers, for the life of the node.
    pub(crate) fn serve_as_keeper(self: &Arc<Self>) {
        let (filler, home, helper) = (self.clone(), self.clone(), self.clone());
        self.peers
            .endpoint
            .serve(move |seek| filler.owners.keeper.clone().answer(filler.clone(), seek));
        self.peers.endpoint.serve(move |recall| home.clone().answer_recall(recall));
        self.peers.endpoint.serve(move |help| helper.clone().help(help));
        let (counter, donor) = (self.clone(), self.clone());
        self.peers.endpoint.serve(move |CountCells| std::future::ready(counter.stock()));
        self.peers.endpoint.serve(move |donate| {
            let donor = donor.clone();
            on_own_task(async move { donor.donate(donate) })
        });
    }
}
