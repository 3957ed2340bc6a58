//! The sending of a result's rows. Each large one has room before it is encoded, and a client that is slow to take them
//! is charged for what it keeps in memory.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use weir_plan::OutputColumn;
use weir_session::{Admission, Lease, QUEUED_ROW_BYTES, Rows, Session, UNCOUNTED_REPLY_BYTES};
use weir_types::{Budget, Result};

use super::Wire;
use super::room::MAX_STALL;
use crate::backend::Output;

/// How long a client may take over a result before it is charged for what is held for it.
pub(super) const SLOW_READER: Duration = Duration::from_secs(2);
/// If there is no room for that, less than this is no reason to drop a client until others want its room.
const SLOW_READER_BYTES: usize = 1 << 20;

const _: () = assert!(SLOW_READER.as_millis() < MAX_STALL.as_millis(), "charging comes first");

/// The sending of one result, which its client may be slow to take.
#[derive(Default)]
pub(crate) struct Delivery {
    /// When to look next at what is held for it.
    due: Option<Instant>,
    lease: Option<Lease>,
    /// For a large row, from before it is encoded until it has been sent.
    row: Option<Lease>,
    /// Likewise, for one that has taken its turn for room instead.
    room: Option<Arc<Admission>>,
    /// Whether the rows hold that themselves, as those of a write that has committed do.
    is_secured: bool,
    /// Whether a large row waits for its lease, as a backup's does. Other results are sooner asked for again.
    pub(crate) is_patient: bool,
}

impl Delivery {
    pub(crate) fn of(rows: &Rows, budget: &Budget) -> Delivery {
        // They had that room a moment ago. If it is gone, others cannot build such results either.
        let bytes = rows.listed_bytes();
        let lease = (bytes > UNCOUNTED_REPLY_BYTES).then(|| budget.charge(bytes).ok()).flatten();
        Delivery { is_secured: rows.is_secured(), lease, ..Delivery::default() }
    }

    /// Makes room to encode a row. Gives about the fuel that encoding it will take.
    pub(crate) async fn admit(
        &mut self,
        row: &[weir_types::Value],
        columns: &[OutputColumn],
        session: &mut Session,
    ) -> Result<u64> {
        let bytes = weir_session::encoded_bytes(row, columns)?;
        self.leave_room();
        if bytes > QUEUED_ROW_BYTES && !self.is_secured {
            self.row = Some(match self.is_patient {
                true => Box::pin(session.charge_in_turn(bytes)).await?,
                false => session.budget().charge(bytes)?,
            });
        } else if bytes > UNCOUNTED_REPLY_BYTES && !self.is_secured {
            self.room = session.reply_queue(bytes).try_enter(bytes).map(Arc::new);
            // A turn for each row would hold its client to the pace of the slowest. So that is the last resort.
            let budget = session.budget();
            if self.room.is_none() && budget.available() >= budget.limit() / 2 + bytes {
                self.row = budget.charge(bytes).ok();
            }
            if self.room.is_none() && self.row.is_none() {
                self.room = Some(Arc::new(Box::pin(session.await_reply_room(bytes)).await?));
            }
        }
        Ok(row.iter().zip(columns).map(|(value, column)| value.printing_fuel(&column.ty)).sum())
    }

    /// To be called before any wait for more rows. The last has been sent, or is counted with the buffer.
    pub(crate) fn leave_room(&mut self) {
        (self.room, self.row) = (None, None);
    }
}

impl Wire {
    /// Like [`flush`](Self::flush), for a part of `rows`. A client that is slow to take them is charged
    /// for what it keeps in memory, and loses its connection if there is no room for that.
    pub(crate) async fn flush_part(
        &mut self,
        rows: &mut Rows,
        delivery: &mut Delivery,
        budget: &Budget,
    ) -> Result<()> {
        let (buffered, _row) = (self.output.0.len(), delivery.row.take());
        let mut room = delivery.room.take();
        // A row that has not had a turn is counted with the buffer, or has a lease already.
        let unheld = buffered.saturating_sub(self.held_bytes());
        let counted = if room.is_some() { unheld } else { 0 };
        self.room.reply = room.as_ref().map_or_else(Weak::new, Arc::downgrade);
        let refusal = {
            let mut flush = pin!(self.send(buffered, true));
            loop {
                let due = *delivery.due.get_or_insert_with(|| Instant::now() + SLOW_READER);
                if let Ok(result) = timeout_at(due, &mut flush).await {
                    // The next row may need the room that this one was charged for.
                    if let Some(lease) = delivery.lease.as_mut().filter(|_| counted > 0) {
                        let kept = lease.used().min(rows.uncounted_bytes());
                        lease.resize(kept).expect("a lease can shrink");
                    }
                    return result;
                }
                let bytes = counted + rows.uncounted_bytes();
                match delivery.lease.get_or_insert_with(|| budget.lease()).resize(bytes) {
                    Ok(()) => {
                        drop(room.take());
                        rows.leave_room();
                    }
                    Err(refusal) if bytes > SLOW_READER_BYTES => break refusal,
                    Err(_) => {}
                }
                delivery.due = None;
            }
        };
        // Part of a message may have been sent, so nothing more can be.
        (self.socket, self.output) = (Box::new(tokio::io::empty()), Output::default());
        self.broken = true;
        Err(refusal)
    }
}
