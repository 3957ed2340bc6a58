//! Bounds the depth of syntax trees, and so the stack that every later pass needs.
//!
//! The parser gives up at 10,000 levels, which is safe to decode and to drop, but not to bind. Its
//! trees have hundreds of kinds of node and no complete visitor, other than their serialization.

use std::cell::OnceCell;
use std::io::{self, ErrorKind, Write};

use pg_query::protobuf::RawStmt;
use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};

/// The stack that a thread needs to parse, plan and run any statement. Only a deep one touches it.
pub const STACK_BYTES: usize = 64 << 20;

/// Each term in a chain of operators takes three levels.
const MAX_LEVELS: usize = 3000;
/// No text makes more levels than this for each of its bytes, as a chain of signs does.
const MAX_LEVELS_PER_BYTE: usize = 3;

/// Whether any of the trees that `text` was parsed to is too deep.
pub(crate) fn is_excessive(text: &str, trees: &[RawStmt]) -> bool {
    text.len() > MAX_LEVELS / MAX_LEVELS_PER_BYTE && !fits(1, &trees)
}

/// Whether `count` trees like this one could be within each other.
pub(crate) fn fits(count: usize, tree: &impl Serialize) -> bool {
    let gauge = Gauge(MAX_LEVELS - MAX_LEVELS / count);
    tree.serialize(&mut Serializer::with_formatter(io::sink(), gauge)).is_ok()
}

/// Fails once the binder has used half of its thread's stack, which leaves the other half for any pass over one tree.
///
/// The binder enters one tree from deep within another: for a `WITH` query that is named before its turn, a function's body
/// or a view. So the depth of each tree is no bound on its own.
pub(crate) fn check_stack() -> weir_types::Result<()> {
    thread_local! {
        /// Where this thread first came here, which was near the start of its stack.
        static START: OnceCell<usize> = const { OnceCell::new() };
    }
    let marker = 0_u8;
    let here = std::ptr::from_ref(std::hint::black_box(&marker)).addr();
    let used = START.with(|start| start.get_or_init(|| here).abs_diff(here));
    if used > STACK_BYTES / 2 { Err(crate::limits::too_complex()) } else { Ok(()) }
}

/// Counts the objects that are open, and fails if there are too many.
struct Gauge(usize);

impl Formatter for Gauge {
    fn begin_object<W: ?Sized + Write>(&mut self, _: &mut W) -> io::Result<()> {
        self.0 += 1;
        if self.0 > MAX_LEVELS { Err(ErrorKind::InvalidData.into()) } else { Ok(()) }
    }

    fn end_object<W: ?Sized + Write>(&mut self, _: &mut W) -> io::Result<()> {
        self.0 -= 1;
        Ok(())
    }
}
