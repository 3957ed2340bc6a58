//! Answers what other workers ask of this one's dataflow. Every request of this crate is registered here.

mod limits;
mod recall;
mod warming;

use std::sync::Arc;

use self::recall::RecallServer;
pub use self::warming::Warmer;
use self::warming::{CountCells, Donor};
use crate::fill::Filler;
use crate::tasks::on_own_task;

/// Answers other workers, for the life of the node.
pub fn serve(filler: &Arc<Filler>) {
    let (endpoint, asked, helper) = (&filler.peers.endpoint, filler.clone(), filler.clone());
    endpoint.serve(move |seek| asked.owners.keeper.clone().answer(asked.clone(), seek));
    let recalls = Arc::new(RecallServer::new(filler.clone()));
    endpoint.serve(move |recall| recalls.clone().answer(recall));
    endpoint.serve(move |help| helper.clone().help(help));
    let donor = Arc::new(Donor {
        cells: filler.cells.clone(),
        directory: filler.owners.directory.clone(),
        peers: filler.peers.clone(),
    });
    let counted = donor.clone();
    endpoint.serve(move |CountCells| std::future::ready(counted.stock()));
    endpoint.serve(move |donate| {
        let donor = donor.clone();
        on_own_task(async move { donor.donate(donate) })
    });
}
