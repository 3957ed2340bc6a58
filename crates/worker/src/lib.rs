//! A worker: it joins the stream, the store and the views, and runs statements on them.
//!
//! A [`Session`] keeps Weir's promises to one client: which position a read may come from, that a
//! write is checked by the log before anything is said about it, and that transactions are
//! serializable. It knows nothing of any wire protocol.

// LZ4, under the store, and PostgreSQL's parser each bundle xxHash, and the parser's copy has all that
// both need. Naming the store first puts it last on the link line, so that only that copy is taken.
extern crate weir_store;

mod backup;
mod explain;
mod footprint;
mod formats;
mod grant;
mod interrupt;
mod literals;
mod losses;
mod memory;
mod metrics;
mod migration;
mod outcome;
mod pins;
mod prefetch;
mod running;
mod sequences;
mod session;
mod settings;
mod statement;
mod survey;
mod system;
mod worker;
mod workspace;
mod writes;

pub use formats::{Format, Formats};
pub use interrupt::Interrupt;
pub use memory::{Admission, AdmissionQueue};
pub use migration::{Load, MigrationFacts};
pub use outcome::{
    CopyOut, Outcome, QUEUED_ROW_BYTES, Rows, Tag, UNCOUNTED_REPLY_BYTES, encoded_bytes,
};
pub use session::{
    AnswerRoom, Company, Copying, Gathered, Input, Params, Portal, Session, TransactionStatus, pace,
};
pub use statement::{Prepared, Repetition, Script, Source};
pub use survey::{Condition, Definition, Survey, ViewFacts, WorkerFacts};
pub use weir_exec::{Budget, Lease, Recording};
pub use weir_sql::STACK_BYTES;
pub use weir_views::Keeping;
pub use worker::{Config, Worker};
