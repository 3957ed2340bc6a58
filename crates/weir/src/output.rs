//! What commands print. Unlike `println!`, these macros never panic.
//!
//! A reader that leaves early, as in `weir status | head`, is no failure. The command goes on to its
//! end, so a backup or a migration is never cut short by it, and its exit status means what it always does.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};

use anyhow::{Context, Result};

/// Writes a line to standard output. It fails if that cannot be written, as on a full disk.
macro_rules! out {
    ($($format:tt)*) => { $crate::output::to_stdout(format_args!($($format)*)) };
}

/// Writes a line to standard error. If that fails, there is nowhere left to say so.
macro_rules! err {
    ($($format:tt)*) => { $crate::output::to_stderr(format_args!($($format)*)) };
}

pub(crate) use {err, out};

pub fn to_stdout(line: Arguments) -> Result<()> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write to standard output"),
    }
}

pub fn to_stderr(line: Arguments) {
    let _ = writeln!(io::stderr(), "{line}");
}
