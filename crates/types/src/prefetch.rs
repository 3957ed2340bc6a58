//! Asks the processor for memory that is about to be read.
//!
//! A load that misses every cache takes 100 to 400 ns, but twenty such loads can be under way together. So a loop
//! that knows its next addresses asks for all of them first, and then reads them.

/// The bytes that the processor loads together.
pub const CACHE_LINE: usize = 64;

/// Starts to load the memory at `address`. Any number will do: nothing is read that the program could see.
#[inline(always)]
#[expect(unsafe_code, reason = "the standard library has no safe prefetch")]
pub fn prefetch(address: usize) {
    // SAFETY: these instructions are hints. They never fault, and change no memory, register or flag.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("prefetcht0 [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// Likewise, for memory that is about to be written, as a lock is. Other cores give up their copies meanwhile.
#[inline(always)]
#[expect(unsafe_code, reason = "the standard library has no safe prefetch")]
pub fn prefetch_to_write(address: usize) {
    // SAFETY: as in `prefetch`. A processor that lacks the instruction takes it for one that does nothing.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("prfm pstl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// Starts to load all of `items`.
#[inline]
pub fn prefetch_all<T>(items: &[T]) {
    prefetch_value(items);
}

/// Starts to load `value` itself, and nothing that it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    (start & !(CACHE_LINE - 1)..start + size_of_val(value)).step_by(CACHE_LINE).for_each(prefetch);
}

#[test]
fn any_address_may_be_prefetched() {
    let bytes = vec![7; 1000];
    [0, 1, 1 << 47, usize::MAX].into_iter().for_each(prefetch);
    [0, 1, 1 << 47, usize::MAX].into_iter().for_each(prefetch_to_write);
    prefetch_all(&bytes);
    prefetch_all(&bytes[..0]);
    assert_eq!(bytes, [7; 1000]);
}
