//! Many seeds, each in a process of its own, so that it runs exactly as it would alone.

use std::io::Read;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

/// A seed takes seconds. One that takes this long has a task that never waits.
const TIME_LIMIT: Duration = Duration::from_secs(600);

/// Runs each seed with `flags`, and prints a line for it. Fails if any does.
pub fn sweep(seeds: &[u64], jobs: usize, flags: &[String]) -> Result<()> {
    let (started, total) = (Instant::now(), seeds.len());
    let (remaining, failed) = (Mutex::new(seeds.iter().copied()), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::from_fn(|| remaining.lock().next()) {
            if let Err(error) = run_apart(seed, flags) {
                println!("seed {seed}: FAILED: {error}");
                failed.lock().push(seed);
            }
        }
    };
    std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    let mut failed = failed.into_inner();
    failed.sort_unstable();
    println!("{} of {total} seeds passed, in {:.0?}", total - failed.len(), started.elapsed());
    ensure!(failed.is_empty(), "these failed: {failed:?}");
    Ok(())
}

fn run_apart(seed: u64, flags: &[String]) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args([&seed.to_string(), "--log", "off"]).args(flags).stderr(Stdio::piped());
    let (mut child, started) = (command.spawn()?, Instant::now());
    let mut stderr = child.stderr.take().expect("it is piped");
    let reader = std::thread::spawn(move || {
        let mut text = String::new();
        stderr.read_to_string(&mut text).map(|_| text)
    });
    while !reader.is_finished() && started.elapsed() < TIME_LIMIT {
        std::thread::sleep(Duration::from_millis(20));
    }
    if !reader.is_finished() {
        child.kill()?;
    }
    let (status, complaint) = (child.wait()?, reader.join().expect("reading cannot panic")?);
    let gist: String = complaint.lines().next().unwrap_or_default().chars().take(300).collect();
    ensure!(status.success(), if gist.is_empty() { status.to_string() } else { gist });
    Ok(())
}
