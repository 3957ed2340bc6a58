//! What a cache asks of its keys and values.

/// Something that knows how many bytes it points to.
pub trait Weigh {
    /// Those bytes.
    fn heap_size(&self) -> usize;

    /// Where those of them start that a reader will want first.
    fn address(&self) -> Option<usize> {
        None
    }

    /// Whether it has lately been of use without being looked up. Asking uses that up.
    fn take_use(&self) -> bool {
        false
    }
}

impl Weigh for Box<[u8]> {
    fn heap_size(&self) -> usize {
        self.len()
    }
}
