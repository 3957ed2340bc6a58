//! One machine's share of a load that is split over several.
//!
//! Every part reads every key. Each write concerns one account (the author who is voted for, the one
//! who is replied to, the one who reads), and only the part that owns that account makes it. So parts
//! never have to talk, and each knows the tallies of its own accounts exactly.

use std::str::FromStr;

use anyhow::{Context, Error, Result};

/// Part `i` of `n`, written `i/n` and counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub(crate) index: u64,
    pub(crate) count: u64,
}

impl Part {
    /// The load that is not split.
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    /// Whether this is the part that runs the migration and the crash.
    pub fn is_first(&self) -> bool {
        self.index == 0
    }

    /// Whether this is the only part.
    pub fn is_whole(&self) -> bool {
        self.count == 1
    }

    pub(crate) fn owns(&self, account: u64) -> bool {
        account % self.count == self.index
    }
}

impl FromStr for Part {
    type Err = Error;

    fn from_str(text: &str) -> Result<Part> {
        text.split_once('/')
            .and_then(|(nth, count)| Some((nth.parse::<u64>().ok()?, count.parse().ok()?)))
            .filter(|&(nth, count)| (1..=count).contains(&nth))
            .map(|(nth, count)| Part { index: nth - 1, count })
            .context("a part is written i/n, with i from 1 to n")
    }
}
