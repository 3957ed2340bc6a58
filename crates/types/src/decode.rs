//! Decoding that no bytes can turn against the node: it takes a bounded stack, and memory in
//! proportion to the input.
//!
//! Values, expressions and plans nest, and two bytes make a level. Left to itself, postcard follows
//! them until the stack ends, and reserves room at each level for as many items as there are bytes left.

use postcard::de_flavors::{Flavor, Slice};
use serde::Deserialize;

/// A quarter of a node's stack, and several times what the deepest statement's plan takes.
const MAX_STACK_BYTES: usize = 16 << 20;
/// Deeper than this, a list grows with its items rather than by what it announces.
const RESERVING_STACK_BYTES: usize = 4 << 10;

/// The value that `bytes` start with, in postcard's encoding.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<T> {
    let source = Shallow { bytes: Slice::new(bytes), base: stack_position() };
    T::deserialize(&mut postcard::Deserializer::from_flavor(source))
}

#[inline(always)]
fn stack_position() -> usize {
    let local = 0_u8;
    (&raw const local).addr()
}

/// Bytes that end where the stack is too deep. Each level reads at least one: a tag or a length.
struct Shallow<'a> {
    bytes: Slice<'a>,
    base: usize,
}

impl Shallow<'_> {
    #[inline(always)]
    fn depth(&self) -> usize {
        self.base.abs_diff(stack_position())
    }
}

impl<'a> Flavor<'a> for Shallow<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        if self.depth() > MAX_STACK_BYTES {
            return Err(postcard::Error::DeserializeBadEncoding);
        }
        self.bytes.pop()
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        if self.depth() > RESERVING_STACK_BYTES { Some(0) } else { self.bytes.size_hint() }
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.bytes.finalize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    struct Tree(Vec<Tree>);

    fn depth_of(bytes: Vec<u8>) -> Option<usize> {
        let measure = move || {
            let tree: Tree = decode(&bytes).ok()?;
            Some(std::iter::successors(Some(&tree), |tree| tree.0.first()).count())
        };
        let thread = std::thread::Builder::new().stack_size(2 * MAX_STACK_BYTES);
        thread.spawn(measure).unwrap().join().unwrap()
    }

    #[test]
    fn nesting_is_followed_far_but_not_to_the_end_of_the_stack() {
        let nested = |depth: usize| [vec![1; depth - 1], vec![0]].concat();
        assert_eq!(depth_of(nested(20_000)), Some(20_000));
        assert_eq!(depth_of(nested(10_000_000)), None);
    }
}
