//! SIGHUP, which operators send to reload a server, and which a terminal sends when it closes. It ends no node.

use anyhow::{Context, Result};
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;

/// While this exists, SIGHUP does not end the process.
pub struct Hangups(Signals);

impl Hangups {
    pub fn catch() -> Result<Hangups> {
        Signals::new([SIGHUP]).map(Hangups).context("cannot handle SIGHUP")
    }

    /// Calls `respond` after each, even one that has come already. It has a thread of its own, and so may read files.
    pub fn on_each(mut self, respond: impl Fn() + Send + 'static) -> Result<()> {
        let thread = std::thread::Builder::new().name("hangups".into());
        let started = thread.spawn(move || self.0.forever().for_each(|_| respond()));
        started.map(drop).context("cannot handle SIGHUP")
    }
}
