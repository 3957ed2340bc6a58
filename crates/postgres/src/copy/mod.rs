//! The COPY sub-protocol. Rows coming in are gathered whole and written by one statement, so a COPY
//! that fails changes nothing. Rows going out stream.

mod decode;
mod encode;

use pgwire::messages::copy::{CopyInResponse, CopyOutResponse};
use weir_plan::{CopyEncoding, CopyFormat, CopyIn};
use weir_types::{Error, Result, Row, SqlState};
use weir_worker::{CopyOut, Lease, Tag};

use self::decode::Decoder;
use self::encode::Encoder;
use crate::backend::Signal;
use crate::connection::Connection;
use crate::frontend::{Message, violation};

/// What the binary format starts with.
const SIGNATURE: &[u8; 11] = b"PGCOPY\n\xff\r\n\0";

/// The arguments of a message that starts a COPY: the format of the whole, then of each column.
fn formats(format: &CopyFormat, columns: usize) -> (i8, i16, Vec<i16>) {
    let binary = format.encoding == CopyEncoding::Binary;
    (binary.into(), columns as i16, vec![binary.into(); columns])
}

impl Connection {
    /// Asks the client for rows, and takes all that it has.
    pub(crate) async fn copy_in(&mut self, copy: &CopyIn, lease: &mut Lease) -> Result<Vec<Row>> {
        let (format, count, formats) = formats(&copy.format, copy.fields.len());
        self.wire.output.message(CopyInResponse::new(format, count, formats));
        self.wire.flush().await?;
        let mut decoder = Decoder::new(&copy.format, &copy.fields, lease);
        loop {
            let Some(frame) = self.wire.take_frame()? else {
                self.receive().await?;
                continue;
            };
            self.session.interrupt().check()?;
            match Message::decode(&frame)? {
                Message::CopyData(data) => decoder.push(data)?,
                Message::CopyDone => return decoder.finish(),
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

    pub(crate) async fn copy_out(&mut self, copy: CopyOut) -> Result<()> {
        let CopyOut { format, columns, mut rows } = copy;
        let (whole, count, formats) = formats(&format, columns.len());
        self.wire.output.message(CopyOutResponse::new(whole, count, formats));
        let mut encoder = Encoder::new(&format, &columns);
        if format.header {
            self.wire.output.frame(b'd', |body| encoder.header(body));
        }
        let mut count = 0;
        while !rows.is_finished() {
            if let Some(row) = rows.next_row() {
                let values = (0..columns.len()).map(|index| row.get(index));
                self.wire.output.frame(b'd', |body| encoder.row(values, body));
                count += 1;
            } else {
                self.session.fetch(&mut rows).await?;
            }
            if self.wire.is_full() {
                self.wire.flush().await?;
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
