//! Some keys in order, laid out to be searched.

use crate::heads::{Head, count_while, head_of};

#[derive(Default)]
pub struct Fences {
    heads: Vec<Head>,
    keys: Vec<Box<[u8]>>,
}

/// A key with its head.
#[derive(Clone, Copy)]
pub struct Sought<'a>(Head, pub &'a [u8]);

impl<'a> Sought<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        Sought(head_of(key), key)
    }
}

impl Fences {
    pub fn push(&mut self, key: &[u8]) {
        self.heads.push(head_of(key));
        self.keys.push(key.into());
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.keys.iter().map(|key| key.len() + 64).sum()
    }

    /// Starts to load what a search will read, if that is little.
    #[inline]
    pub fn prefetch(&self) {
        weir_types::prefetch_all(&self.heads[..self.heads.len().min(32)]);
    }

    #[inline]
    pub fn count_below(&self, Sought(head, key): Sought) -> usize {
        let less = count_while(&self.heads, |it| it < head);
        if self.heads.get(less) != Some(&head) {
            return less;
        }
        let alike = self.heads[less..].partition_point(|&it| it == head);
        less + self.keys[less..][..alike].partition_point(|it| **it < *key)
    }

    /// Whether there is a key with this number, and it is below the one that is sought.
    #[inline]
    pub fn is_below(&self, nth: usize, Sought(head, key): Sought) -> bool {
        self.heads.get(nth).is_some_and(|&it| it < head || it == head && *self.keys[nth] < *key)
    }
}
