//! Bounds the large entries that a voter holds for those whom it is sending them to.
//!
//! All who ask for an entry at one time share one copy. It takes room from when it is read until its last byte has left
//! for the last of them, and other entries wait their turn. The network hangs up on a peer that stops reading.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use openraft::EntryPayload;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use super::contents::{Place, Slot};
use super::types::RaftEntry;

type Loan = OnceCell<(RaftEntry, OwnedSemaphorePermit)>;

pub struct Loans {
    room_bytes: u32,
    free_bytes: Arc<Semaphore>,
    current: Mutex<BTreeMap<Place, Weak<Loan>>>,
}

impl Loans {
    /// An entry that is larger than all the room is lent alone.
    pub fn new(room_bytes: u64) -> Self {
        let room_bytes = u32::try_from(room_bytes).unwrap_or(u32::MAX);
        let free_bytes = Arc::new(Semaphore::new(room_bytes as usize));
        Self { room_bytes, free_bytes, current: Mutex::default() }
    }

    /// The entry in `slot`, which is `read` in its turn unless it is on loan already. If the log has changed by
    /// then, this is whatever `read` gives.
    pub async fn lend(
        &self,
        slot: Slot,
        read: impl Future<Output = io::Result<Vec<RaftEntry>>>,
    ) -> io::Result<Vec<RaftEntry>> {
        let loan = self.loan_of(slot.place);
        let in_turn = async {
            let room = self.free_bytes.clone().acquire_many_owned(slot.length.min(self.room_bytes));
            let room = room.await.expect("the semaphore is never closed");
            match read.await {
                Ok(mut entries) if entries.len() == 1 && entries[0].log_id == slot.id => {
                    Ok((entries.remove(0), room))
                }
                other => Err(other),
            }
        };
        let mut entry = match loan.get_or_try_init(|| in_turn).await {
            Ok((entry, _)) => entry.clone(),
            Err(other) => return other,
        };
        if let EntryPayload::Normal(proposal) = &mut entry.payload {
            proposal.entry.keep_alive(loan);
        }
        Ok(vec![entry])
    }

    fn loan_of(&self, place: Place) -> Arc<Loan> {
        let mut current = self.current.lock();
        current.retain(|_, loan| loan.strong_count() > 0);
        // Those who ask one after another could else keep an entry's turn for ever.
        let is_wanted = current.values().filter_map(Weak::upgrade).any(|loan| !loan.initialized());
        let loan = current.get(&place).and_then(Weak::upgrade);
        let loan = loan.filter(|loan| !(is_wanted && loan.initialized())).unwrap_or_default();
        current.insert(place, Arc::downgrade(&loan));
        loan
    }
}
