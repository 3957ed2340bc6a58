//! The `weir` command: it gives the other crates a real machine to run on.
//!
//! Flags, folders, signals, threads and HTTP end here. Nothing below this crate knows of them, which is
//! what lets the simulator run the same node.
//!
//! `up` runs a local cluster as separate processes. `migrate`, `backup` and `restore` are clients of the SQL
//! port. `upgrade` converts the folders of 0.1, through a backup by the old binary.

// Those macros panic if the reader has left: see `output`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

// LZ4 and PostgreSQL's parser each bring a copy of xxHash. They link together only if the parser's is
// found first, and so only if the store is named here before anything that uses the parser.
extern crate weir_store_rocks as _;

mod admin;
mod allocator;
mod backup;
mod certs;
mod client;
#[cfg(target_os = "linux")]
mod code;
mod container;
#[cfg(target_os = "linux")]
mod cores;
mod folder;
mod gate;
mod hangup;
mod http;
mod idle_time;
mod logging;
mod migrate;
mod node;
mod old_tail;
mod output;
mod paths;
mod resources;
mod salvage;
mod security;
mod set_aside;
#[cfg(training)]
mod training;
mod up;
mod upgrade;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use tokio::signal::unix::{SignalKind, signal};
use weir_worker::STACK_BYTES;

use crate::output::err;

const _: () = assert!(!weir_planted::ENABLED, "planted bugs are for the simulator alone");

/// A distributed SQL database whose views are always up to date.
#[derive(Parser)]
#[command(name = "weir", version)]
enum Command {
    /// Runs a whole cluster on this machine, or resumes the one in its folder.
    Up(up::Up),
    /// Runs one node: a voter if its address is in --log, and otherwise a worker.
    Node(node::Node),
    /// Creates the cluster, once, and returns when its workers serve.
    Init(admin::Init),
    /// Shows the cluster's members, and whether it is healthy.
    Status(admin::Status),
    /// Runs a file of schema changes, and shows their progress.
    Migrate(migrate::Migrate),
    /// Copies the database, as of one position, to a new folder.
    Backup(backup::Backup),
    /// Fills a new cluster, of any size, from a backup.
    Restore(backup::Restore),
    /// Converts the folders of a cluster that Weir 0.1 ran, and has been stopped.
    Upgrade(upgrade::Upgrade),
    /// Moves a worker's shards to the others, and returns when it can be stopped for good.
    Drain(admin::Drain),
    /// Says that a silent worker's disk is gone for good, so that nothing waits for it.
    Forget(admin::Forget),
    /// Makes a cluster's authority, an operator's certificate, and one for each node that is named.
    Certs(certs::Certs),
    /// Gives the seat of a voter that is gone to a node at another address.
    ReplaceVoter(admin::ReplaceVoter),
    /// Lets a restarted voter go ahead without voters that are gone for good. If its disk is not
    /// the one that it last ran with, acknowledged writes may be lost.
    ForceRecovery(admin::ForceRecovery),
    /// Prints the rows of a table that stopped workers' folders have, in COPY's text format. It is for a
    /// table that cannot be read, because no replica has all of a staged write. It exits with 0 if it has
    /// printed every row, and with 3 if it has printed all that any replica has.
    Salvage(salvage::Arguments),
}

fn main() -> ExitCode {
    allocator::allow_huge_pages(false);
    let arguments = paths::refusing_urls(Command::command()).get_matches();
    let command = Command::from_arg_matches(&arguments).unwrap_or_else(|error| error.exit());
    // With `--threads 1` everything runs on this thread, and the main one's stack is too small.
    let thread = std::thread::Builder::new().name("weir".into()).stack_size(STACK_BYTES);
    let thread = thread.spawn(|| run(command)).expect("a thread can be started");
    thread.join().unwrap_or(ExitCode::FAILURE)
}

fn run(command: Command) -> ExitCode {
    let outcome = match command {
        Command::Up(up) => block_on(1, up.run()),
        Command::Node(node) => node.run(),
        Command::Init(init) => block_on(1, init.run()),
        Command::Status(status) => block_on(1, status.run()),
        Command::Migrate(migrate) => block_on(1, migrate.run()),
        Command::Backup(backup) => block_on(backup.workers.threads(), backup.run()),
        Command::Restore(restore) => block_on(restore.workers.threads(), restore.run()),
        Command::Upgrade(upgrade) => block_on(1, upgrade.run()),
        Command::Drain(drain) => block_on(1, drain.run()),
        Command::Forget(forget) => block_on(1, forget.run()),
        Command::Certs(certs) => certs.run(),
        Command::ReplaceVoter(replace) => block_on(1, replace.run()),
        Command::ForceRecovery(force) => block_on(1, force.run()),
        Command::Salvage(salvage) => return salvage.run().unwrap_or_else(fail),
    };
    outcome.map_or_else(fail, |()| ExitCode::SUCCESS)
}

fn fail(error: anyhow::Error) -> ExitCode {
    err!("error: {error:#}");
    ExitCode::FAILURE
}

/// A thread for blocking work keeps pages of its own for as long as it lives.
const IDLE_THREAD_LIFETIME: std::time::Duration = std::time::Duration::from_millis(250);

/// Runs `main` on a runtime of so many threads. With one, no task ever crosses between threads.
fn block_on(threads: usize, main: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = match threads {
        1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    #[cfg(target_os = "linux")]
    builder.on_thread_start(cores::unpin);
    let runtime = builder
        .worker_threads(threads)
        .thread_stack_size(STACK_BYTES)
        .thread_keep_alive(IDLE_THREAD_LIFETIME)
        .on_thread_park(|| {
            #[cfg(target_os = "linux")]
            cores::note_serving();
            resources::tidy_thread();
        })
        .enable_all()
        .build()?;
    weir_net::Host::after_blocking(resources::tidy_thread);
    let outcome = runtime.block_on(main);
    // Stopping is a crash as far as the disks know, so there is nothing to wait for or to tidy.
    std::mem::forget(runtime);
    outcome
}

/// Ends at SIGINT or SIGTERM, including one that comes before it is first awaited.
fn stop_requested() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
