//! The decoder of `COPY FROM`, for a program that has no connection.

use weir_plan::CopyIn;
use weir_session::Lease;
use weir_types::datetime::Zone;
use weir_types::{Result, Row};

use super::decode::Decoder;

/// Makes the rows of some data that a worker would make.
pub struct CopyReader<'a>(Decoder<'a>);

impl<'a> CopyReader<'a> {
    /// For the data of `copy`, in a session in UTC.
    pub fn new(copy: &'a CopyIn, lease: &'a mut Lease) -> Self {
        Self(Decoder::new(&copy.bound.name, &copy.format, &copy.fields, Zone::default(), lease))
    }

    /// Gives `take` the fields of each line that `data` completes.
    pub fn push(&mut self, data: &[u8], take: impl FnMut(&Row) -> Result<()>) -> Result<()> {
        self.0.push(data)?;
        while self.0.is_paused() {
            self.0.push(&[])?;
        }
        self.0.take().rows.iter().try_for_each(take)
    }
}
