//! Plays histories on several clusters side by side.

use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use weir_fuzzer::history::{Tally, Tester};

use crate::Flags;

const PROGRESS_EVERY_HISTORIES: usize = 200;

/// Says whether every history kept the promises.
pub fn run(flags: &Flags) -> Result<bool> {
    let (started, begun, total) = (Instant::now(), AtomicU64::new(0), Mutex::new(Tally::default()));
    let total = || total.lock().expect("no thread panics while it counts");
    flags.on_each_cluster(|view_memory| {
        let mut tester = Tester::start(&flags.weir, view_memory)?;
        tester.ignored.clone_from(&flags.ignore);
        tester.without.clone_from(&flags.without);
        tester.audit_odds = flags.audit_odds.get();
        loop {
            let number = begun.fetch_add(1, Ordering::Relaxed);
            if number >= flags.histories || !flags.goes_on(started, total().failures.len()) {
                return Ok(());
            }
            let seed = flags.seed + number;
            let level = flags.level_of(seed);
            let tally = tester.play(seed, level).with_context(|| format!("seed {seed}"))?;
            report(flags, &mut tester, &tally, view_memory)?;
            let mut total = total();
            total.add(tally);
            if total.histories.is_multiple_of(PROGRESS_EVERY_HISTORIES) {
                eprintln!("{} histories in {:.0?}", total.histories, started.elapsed());
            }
        }
    })?;
    println!("{}time         {:.0?}\n", total(), started.elapsed());
    Ok(total().failures.is_empty())
}

/// Says whether the history in `file` kept the promises.
pub fn replay(flags: &Flags, file: &Path) -> Result<bool> {
    let script = std::fs::read_to_string(file)?.parse()?;
    let mut tester = Tester::start(&flags.weir, &flags.view_memory[0])?;
    tester.ignored.clone_from(&flags.ignore);
    let tally = tester.replay(&script)?;
    report(flags, &mut tester, &tally, &flags.view_memory[0])?;
    println!("{tally}");
    Ok(tally.failures.is_empty())
}

/// Shortens and prints the last failure of one history, which is the gravest.
fn report(flags: &Flags, tester: &mut Tester, tally: &Tally, view_memory: &str) -> Result<()> {
    if let Some(failure) = tally.failures.last() {
        let failure = tester.shrink(failure.clone(), Duration::from_secs(flags.shrink_s))?;
        println!("{failure}-- That was with --view-memory {view_memory}.\n");
    }
    Ok(())
}
