//! A node's connections for its calls. It has up to three to each peer, one for each [`Lane`].
//!
//! The lane of quick requests is *shared*: whoever dials offers the connection to its peer, which makes its own quick
//! calls over it. All that one node has for another, requests and replies alike, can then leave in one packet.
//! If both have dialled, they settle on the connection from the lesser address.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::{Address, Request, caller::Caller};

#[derive(Clone, Copy, PartialEq)]
pub enum Lane {
    /// See [`Request::CONTROL`].
    Control,
    /// See [`Request::is_quick`].
    Quick,
    Other,
}

impl Lane {
    pub fn of<R: Request>(request: &R) -> Lane {
        match R::CONTROL {
            true => Lane::Control,
            false if request.is_quick() => Lane::Quick,
            false => Lane::Other,
        }
    }
}

#[derive(Default)]
pub struct Links(RwLock<BTreeMap<Address, [Option<Arc<Caller>>; 3]>>);

impl Links {
    /// The connection for a call, which `dial` opens if there is none.
    pub fn to(
        &self,
        peer: &Address,
        lane: Lane,
        dial: impl FnOnce() -> Arc<Caller>,
    ) -> Arc<Caller> {
        let open = |link: &Option<Arc<Caller>>| link.clone().filter(|it| it.takes_calls());
        if let Some(caller) = self.0.read().get(peer).and_then(|lanes| open(&lanes[lane as usize]))
        {
            return caller;
        }
        let mut links = self.0.write();
        let link = &mut links.entry(peer.clone()).or_default()[lane as usize];
        open(link).unwrap_or_else(|| link.insert(dial()).clone())
    }

    /// Considers a connection that `peer` has offered to the node at `own`.
    pub fn adopt(&self, (own, peer): (&Address, &Address), offered: &Arc<Caller>) {
        let mut links = self.0.write();
        let link = &mut links.entry(peer.clone()).or_default()[Lane::Quick as usize];
        // An earlier offer is of a connection that the peer has given up, perhaps by dying.
        let keeps_own = |it: &Arc<Caller>| own <= peer && it.has_dialled() && it.takes_calls();
        if !link.as_ref().is_some_and(keeps_own)
            && let Some(replaced) = link.replace(offered.clone()).filter(|it| it.has_dialled())
        {
            replaced.retire();
        }
    }

    /// Whether a large frame from `peer` is arriving just now.
    pub fn is_receiving_bulk(&self, peer: &Address) -> bool {
        let links = self.0.read();
        links.get(peer).into_iter().flatten().flatten().any(|link| link.is_receiving_bulk())
    }
}
