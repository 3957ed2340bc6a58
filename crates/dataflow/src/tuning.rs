//! What tests change.

/// What tests change, in order to force the rarer ways of keeping keys on all of them.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A larger head is not cached.
    pub max_head_bytes: usize,
    /// Whether keys and operators are evicted, operators left behind and lookups failed, all at random.
    pub is_churned: bool,
}
