//! The COPY sub-protocol. Rows coming in are gathered whole and written by one statement or, if they
//! are too many, staged in batches. Either way a COPY that fails changes nothing. Rows going out stream.

mod blame;
mod decode;
mod encode;
mod fields;
mod reader;

use std::collections::VecDeque;

use bytes::BytesMut;
use pgwire::messages::copy::{CopyInResponse, CopyOutResponse};
use weir_plan::{CopyEncoding, CopyFormat, CopyIn};
use weir_session::{CopyOut, Copying, Lease, Load, Tag, pace};
use weir_types::{Error, Result, Row, SqlState, blocking, compact_row};

pub(crate) use self::blame::Batch;
use self::decode::Decoder;
use self::encode::Encoder;
pub use self::reader::CopyReader;
use crate::backend::Signal;
use crate::connection::Connection;
use crate::frontend::{BYTE_FUEL, Message, violation};
use crate::interval::{is_restyled, with_iso_intervals};
use crate::reply::Reply;

/// What the binary format starts with.
const SIGNATURE: &[u8; 11] = b"PGCOPY\n\xff\r\n\0";

/// What a field in the [compact form](weir_types::compact_row) starts with. No text is written so.
const COMPACT_MARKER: &[u8] = b"\\W";

/// The arguments of a message that starts a COPY: the format of the whole, then of each column.
fn formats(format: &CopyFormat, columns: usize) -> (i8, i16, Vec<i16>) {
    let binary = format.encoding == CopyEncoding::Binary;
    (binary.into(), columns as i16, vec![binary.into(); columns])
}

/// The most that one batch of a staged COPY holds. Other connections wait while it is packed.
const BATCH_ROWS: usize = 1024;
const BATCH_BYTES: usize = 1 << 20;

/// All the rows of a COPY.
pub(crate) enum Copied {
    Held(Batch),
    Staged(Box<Load>),
}

/// The data of a COPY that may have to be read again.
struct KeptData {
    frames: VecDeque<BytesMut>,
    lease: Lease,
    /// Whether it is still being read for the first time.
    is_growing: bool,
}

impl KeptData {
    /// Keeps `frame` if it is growing, and says whether there is room for more.
    fn add(&mut self, frame: &BytesMut) -> bool {
        if !self.is_growing {
            return true;
        }
        self.frames.push_back(frame.clone());
        self.lease.grow(frame.len() + 2 * size_of::<BytesMut>()).is_ok()
    }

    /// The next frame to read again.
    fn replay(&mut self) -> Option<BytesMut> {
        let frame = self.frames.pop_front_if(|_| !self.is_growing)?;
        if self.frames.is_empty() {
            let _ = self.lease.resize(0);
        }
        Some(frame)
    }
}

async fn stage(load: &mut Load, copy: &CopyIn, taken: Batch) -> Result<()> {
    let rows = &taken.rows;
    let bytes: usize = rows.iter().map(Row::heap_size).sum();
    let batches = bytes.div_ceil(BATCH_BYTES).max(1);
    for batch in rows.chunks(rows.len().div_ceil(batches).clamp(1, BATCH_ROWS)) {
        if let Err(error) = load.add(batch).await {
            return Err(taken.blame(copy, error).await);
        }
    }
    Ok(())
}

impl Connection {
    /// Asks the client for rows, and takes all that it has. If they are too many for a COPY that `is_unqueued`, it waits
    /// for the migration that it has passed, and reads them again by the columns that this has left.
    pub(crate) async fn copy_in(
        &mut self,
        (copying, is_unqueued): (&mut Copying, bool),
        lease: &mut Lease,
    ) -> Result<Copied> {
        let copy = copying.plan();
        let (format, count, formats) = formats(&copy.format, copy.fields.len());
        self.wire.output.message(CopyInResponse::new(format, count, formats));
        self.wire.flush().await?;
        let (frames, is_growing) = (VecDeque::new(), is_unqueued);
        let mut kept = KeptData { frames, lease: self.session.lease(), is_growing };
        if is_unqueued {
            let held = lease.used();
            if let Some(copied) = self.take_rows(copying, lease, &mut kept).await? {
                return Ok(copied);
            }
            lease.resize(held)?;
            *copying = Box::pin(self.session.queue_copy(copying)).await?;
            kept.is_growing = false;
        }
        Ok(self.take_rows(copying, lease, &mut kept).await?.expect("it may be staged"))
    }

    /// Gives `None` if `kept` is growing, and the rows are too many to be held.
    async fn take_rows(
        &mut self,
        copying: &Copying,
        lease: &mut Lease,
        kept: &mut KeptData,
    ) -> Result<Option<Copied>> {
        let copy = copying.plan();
        let mut decoder = Decoder::new(
            &copy.bound.name,
            &copy.format,
            &copy.fields,
            self.session.zone().clone(),
            lease,
        );
        let mut load: Option<Box<Load>> = None;
        loop {
            let Some(frame) =
                kept.replay().map_or_else(|| self.wire.take_frame(), |it| Ok(Some(it)))?
            else {
                self.receive().await?;
                continue;
            };
            self.session.check_guard()?;
            match Message::decode(&frame)? {
                Message::CopyData(data) => {
                    if !kept.add(&frame) {
                        return Ok(None);
                    }
                    let fuel = data.len() as u64 * BYTE_FUEL;
                    let mut pushed = blocking::if_over(fuel, || decoder.push(data)).await;
                    loop {
                        match (pushed, &mut load) {
                            // A load cannot be run again, so it waits. A restore must take whatever was written.
                            (Err(_), Some(load)) if decoder.lacks_room() => {
                                stage(load, copy, decoder.take()).await?;
                                let (lease, bytes) = decoder.room_wanted();
                                Box::pin(load.make_room(lease, bytes)).await?;
                            }
                            (Err(error), _) => return Err(error),
                            (Ok(()), _) if decoder.is_paused() => self.session.check_guard()?,
                            (Ok(()), _) => break,
                        }
                        pushed = blocking::run(|| decoder.push(&[])).await;
                    }
                    pace(0).await;
                    let gathered = decoder.gathered();
                    if load.is_none() && self.session.should_load(copy, gathered, decoder.rows()) {
                        if kept.is_growing {
                            return Ok(None);
                        }
                        load = Some(Box::new(self.session.begin_load(copying).await?));
                    }
                    let is_full = gathered.rows >= BATCH_ROWS
                        || gathered.wire_bytes >= BATCH_BYTES
                        || gathered.memory_bytes >= 2 * BATCH_BYTES;
                    if let Some(load) = load.as_mut().filter(|_| is_full) {
                        stage(load, copy, decoder.take()).await?;
                    }
                }
                Message::CopyDone => {
                    let rows = decoder.finish()?;
                    let Some(mut load) = load else { return Ok(Some(Copied::Held(rows))) };
                    stage(&mut load, copy, rows).await?;
                    return Ok(Some(Copied::Staged(load)));
                }
                Message::CopyFail(reason) => {
                    let message = format!("COPY from stdin failed: {reason}");
                    return Err(Error::new(SqlState::QUERY_CANCELED, message));
                }
                // Drivers send these after every Execute, not knowing that this one is a COPY.
                Message::Flush | Message::Sync => {}
                _ => {
                    let tag = frame[0];
                    return Err(violation(format!(
                        "unexpected message type {tag:#04X} during COPY"
                    )));
                }
            }
        }
    }

    pub(crate) async fn copy_out(&mut self, copy: CopyOut, reply: &mut Reply) -> Result<()> {
        let CopyOut { format, columns, mut rows } = copy;
        let (whole, count, formats) = formats(&format, columns.len());
        self.wire.output.message(CopyOutResponse::new(whole, count, formats));
        let mut encoder = Encoder::new(&format, &columns, self.session.zone().clone());
        if format.header {
            encoder.send(&mut self.wire.output, |encoder, line| encoder.header(line))?;
        }
        let (mut count, mut delivery) =
            (0, crate::wire::Delivery::of(&rows, self.session.budget()));
        delivery.is_patient = format.compact;
        let is_iso = format.encoding != CopyEncoding::Binary
            && !format.compact
            && is_restyled(&self.session, &columns);
        while !rows.is_finished() {
            if let Some(row) = rows.next_row() {
                let typed = row.iter().zip(columns.iter().map(|column| &column.ty));
                let compacted = format.compact.then(|| compact_row(typed)).flatten();
                let restyled = is_iso.then(|| with_iso_intervals(row, |_| true));
                let row = compacted.as_deref().or(restyled.as_deref()).unwrap_or(row);
                let fuel = delivery.admit(row, &columns, &mut self.session).await?;
                let values = (0..columns.len()).map(|index| &row[index]);
                let encode = || {
                    encoder.send(&mut self.wire.output, |encoder, line| encoder.row(values, line))
                };
                blocking::if_over(fuel, encode).await?;
                count += 1;
            } else {
                delivery.leave_room();
                self.fetch(&mut rows).await?;
            }
            if self.wire.is_full() && self.must_send(reply).await? {
                self.wire.flush_part(&mut rows, &mut delivery, self.session.budget()).await?;
            }
        }
        if format.encoding == CopyEncoding::Binary {
            self.wire.output.frame(b'd', |body| encoder.binary_trailer(body));
        }
        self.wire.output.signal(Signal::CopyDone);
        self.wire.output.complete(Tag::counted("COPY", count));
        Ok(())
    }
}
