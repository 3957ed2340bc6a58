//! Lets a backup or a restore outlast a cluster that is recovering or overloaded.
//!
//! A statement that fails with `57P03` has had no effect, so its step can be run again.

use std::time::Duration;

use anyhow::Result;
use tokio_postgres::error::SqlState;

use crate::client::code_of;
use crate::output::out;

/// Counted, and not timed, since one attempt at a large table may itself take many minutes.
const MAX_RETRIES: u32 = 60;
const PAUSE: Duration = Duration::from_secs(1);

/// How often one step has been run again.
#[derive(Default)]
pub struct Patience {
    retries: u32,
}

impl Patience {
    /// Returns when the step that failed with `error` should be run again. Otherwise gives the error back.
    pub async fn wait_out(&mut self, error: anyhow::Error) -> Result<()> {
        if code_of(&error) != Some(&SqlState::CANNOT_CONNECT_NOW) || self.retries == MAX_RETRIES {
            return Err(error);
        }
        if self.retries == 0 {
            out!("Waiting for the cluster: {error:#}")?;
        }
        self.retries += 1;
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}

/// Runs `step` until the cluster takes it, or fails it for another reason.
pub async fn patiently<T>(step: impl AsyncFn() -> Result<T>) -> Result<T> {
    let mut patience = Patience::default();
    loop {
        match step().await {
            Ok(outcome) => return Ok(outcome),
            Err(error) => patience.wait_out(error).await?,
        }
    }
}
