//! A node's log: one line for each event on standard error, as text or as JSON.
//!
//! It is set up by the environment, which `weir up` passes on to all its nodes.

use std::io::IsTerminal;

use anyhow::{Result, bail};
use tracing_subscriber::EnvFilter;
use weir_types::panics;

const FILTER: &str = "WEIR_LOG";
const FORMAT: &str = "WEIR_LOG_FORMAT";

/// Starts the log. A panic is its last line, and ends the process, unless it is [contained](panics::contain).
pub fn start() -> Result<()> {
    let filter = EnvFilter::try_from_env(FILTER);
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| EnvFilter::new("info,openraft=off")))
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false);
    let mut report = std::panic::take_hook();
    match std::env::var(FORMAT).as_deref().unwrap_or("text") {
        "text" => log.init(),
        "json" => {
            log.json().flatten_event(true).init();
            report = Box::new(|panic| {
                let backtrace = std::backtrace::Backtrace::capture();
                tracing::error!(%backtrace, "{panic}");
            });
        }
        other => bail!("{FORMAT} must be text or json, not {other}"),
    }
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !panic.location().is_some_and(panics::is_contained) {
            std::process::abort();
        }
        tracing::error!("the panic was contained");
    }));
    Ok(())
}
