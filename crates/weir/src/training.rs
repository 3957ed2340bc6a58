//! Only in the build that `scripts/train` makes: saves the counts of a node, which ends with no chance to do so.

use std::time::Duration;

#[expect(unsafe_code, reason = "LLVM's runtime has only a C interface")]
unsafe extern "C" {
    safe fn __llvm_profile_write_file() -> std::ffi::c_int;
    safe fn __llvm_profile_reset_counters();
}

/// Adds the counts to their file once a second.
pub fn start() {
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(Duration::from_secs(1));
            __llvm_profile_write_file();
            __llvm_profile_reset_counters();
        }
    });
}
