//! A sample of `make faults`. It needs the `weir` binary, which testing the whole workspace builds.

use std::process::Command;

#[test]
fn promises_hold_through_a_minute_of_faults() {
    let mut faults = Command::new(env!("CARGO_BIN_EXE_faults"));
    faults.args(["run", "--seed", "1", "--seconds", "50", "--workers", "4"]);
    faults.args(["--rate", "1", "--ballast", "1", "--calm-seconds", "0"]);
    let output = faults.args(["--logs", env!("CARGO_TARGET_TMPDIR")]).output().unwrap();
    let printed = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&printed));
}

#[test]
fn the_others_serve_beside_a_disk_that_is_hung_or_full() {
    let mut faults = Command::new(env!("CARGO_BIN_EXE_faults"));
    faults.args(["run", "--seed", "2", "--seconds", "30", "--workers", "4"]);
    faults.args(["--rate", "1", "--ballast", "1", "--calm-seconds", "0"]);
    faults.args(["--only", "hung-disk,full-disk"]);
    let output = faults.args(["--logs", env!("CARGO_TARGET_TMPDIR")]).output().unwrap();
    let printed = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&printed));
}
