//! Takes the operating system's randomness away from the process.
//!
//! Our own code draws on its `Host`, but libraries do not. Tokio seeds each runtime from the
//! standard library's hasher keys, and with that decides in what order the receivers of a `watch`
//! wake. The standard library gets those keys from `getrandom`, which it lets a program replace.

use std::cell::RefCell;

use rand::{RngCore, SeedableRng, rngs::StdRng};

thread_local! {
    static SOURCE: RefCell<StdRng> = RefCell::new(StdRng::seed_from_u64(0));
}

/// Stands in for the C library's function of this name.
///
/// # Safety
/// `buffer` must be valid for writes of `length` bytes.
#[expect(unsafe_code, reason = "there is no other way to seed the standard library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    let mut bytes = vec![0; length];
    SOURCE.with_borrow_mut(|source| source.fill_bytes(&mut bytes));
    // SAFETY: the caller vouches for `buffer`, which cannot overlap a new allocation.
    unsafe { buffer.copy_from_nonoverlapping(bytes.as_ptr(), length) };
    length as isize
}
