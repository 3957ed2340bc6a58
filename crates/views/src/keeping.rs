//! The ways in which a key can be kept, so that tests can force each of them.

use weir_dataflow::{MAX_HEAD_BYTES, Tuning};
use weir_store::Residency;

use crate::limits::{GRACE_FACTOR, MAX_ANSWER_BYTES, MAX_DEPENDENCIES, REFRESH_MICROS};

/// A way of keeping keys. Usually each key is kept in the way that its size and cost call for. Tests force
/// the rarer ways on all keys, since every one must give the same answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Keeping {
    /// As each key calls for.
    #[default]
    Usual,
    /// No answer with rows is cached, as if it were over the limit.
    Streamed,
    /// No head with rows becomes a cell, as if it were over the limit.
    Fetched,
    /// Answers depend on whole tables, as if they had too many cells.
    Coarse,
    /// Every answer has a grace of seconds, as if it were very costly.
    Costly,
    /// Keys, operators and segments are evicted, operators are left behind, and their lookups fail, all at random.
    Churned,
    /// Every miss is learned from, as if it were very long. That changes the catalog, so it is not among [`ALL`](Self::ALL).
    Learning,
    /// Every miss is forwarded to its home, as if its key were cold and dear.
    Forwarded,
    /// Every worker has in memory every shard of each index that it reads.
    Mirrored,
    /// No worker has any index in memory.
    Filed,
}

impl Keeping {
    /// Each way, with its name.
    pub const ALL: [(&str, Keeping); 9] = [
        ("usual", Self::Usual),
        ("streamed", Self::Streamed),
        ("fetched", Self::Fetched),
        ("coarse", Self::Coarse),
        ("costly", Self::Costly),
        ("churned", Self::Churned),
        ("forwarded", Self::Forwarded),
        ("mirrored", Self::Mirrored),
        ("filed", Self::Filed),
    ];

    /// Which indexes the store is to have in memory.
    pub fn residency(self) -> Residency {
        match self {
            Self::Mirrored => Residency::Everything,
            Self::Churned => Residency::Churned,
            // The cells of tables are what this one is for.
            Self::Filed | Self::Fetched => Residency::Nothing,
            _ => Residency::ByUse,
        }
    }

    pub(crate) fn max_answer_bytes(self) -> usize {
        if self == Self::Streamed { 0 } else { MAX_ANSWER_BYTES }
    }

    pub(crate) fn tuning(self) -> Tuning {
        let max_head_bytes = if self == Self::Fetched { 0 } else { MAX_HEAD_BYTES };
        Tuning { max_head_bytes, is_churned: self == Self::Churned }
    }

    pub(crate) fn max_dependencies(self) -> usize {
        if self == Self::Coarse { 0 } else { MAX_DEPENDENCIES }
    }

    /// The grace of an answer that took so much `fuel`.
    pub(crate) fn grace_micros(self, fuel: u64) -> i64 {
        let earned = (fuel / 1000).saturating_mul(GRACE_FACTOR) as i64;
        if self == Self::Costly { earned.max(8 * REFRESH_MICROS) } else { earned }
    }
}

impl std::str::FromStr for Keeping {
    type Err = String;

    fn from_str(name: &str) -> Result<Keeping, String> {
        let found = Self::ALL
            .into_iter()
            .chain([("learning", Self::Learning)])
            .find(|(known, _)| *known == name);
        let names = || Self::ALL.map(|(name, _)| name).join(", ");
        found.map(|(_, way)| way).ok_or_else(|| format!("the ways of keeping keys are {}", names()))
    }
}
