//! Answers what other workers ask of this one's dataflow. Every request of this crate is registered here.

mod counting;
mod keys;
mod limits;
mod prepare;
mod warming;

use std::sync::Arc;

use self::counting::count_lists;
use self::keys::KeyServer;
pub use self::prepare::Preparation;
pub use self::warming::Warmer;
use self::warming::{CountCells, Donor};
use crate::fill::{Filler, Hurry};
use crate::tasks::on_own_task;

/// Answers other workers, for the life of the node.
pub fn serve(filler: &Arc<Filler>) {
    let (endpoint, helper) = (&filler.peers.endpoint, filler.clone());
    let keys = Arc::new(KeyServer::new(filler.clone()));
    let single_keys = keys.clone();
    endpoint.serve(move |request| keys.clone().answer(request));
    endpoint.serve(move |seek| single_keys.clone().answer_one(seek));
    tokio::spawn(filler.owners.owner.clone().keep_custody(filler.clone()));
    endpoint.serve(move |help| helper.clone().help(help));
    let hurried = filler.clone();
    endpoint.serve(move |Hurry(table)| {
        hurried.background.hurry(table, None);
        std::future::ready(())
    });
    let counter = filler.clone();
    endpoint.serve(move |request| count_lists(counter.clone(), request));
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
