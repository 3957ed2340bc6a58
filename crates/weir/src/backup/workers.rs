//! The workers that a backup or a restore goes through.

use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use tokio_postgres::Client;

use super::reader::SILENCE;
use crate::client::{Gateway, LOCAL_URL};
use crate::output::out;

#[derive(clap::Args)]
pub struct Workers {
    /// A worker, as a superuser. Repeat it to use several at once. A password is taken from PGPASSWORD.
    #[arg(long, default_value = LOCAL_URL)]
    url: Vec<String>,
    /// How many sessions to use on each of those workers. Each can keep one of its cores busy.
    #[arg(long, default_value = "1", value_name = "COUNT")]
    jobs: NonZeroU16,
    /// An operator's folder from `weir certs`, for a cluster that demands certificates.
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
}

impl Workers {
    /// How many threads of this process the sessions can keep busy.
    pub fn threads(&self) -> usize {
        std::thread::available_parallelism().map_or(1, usize::from).min(self.urls().count())
    }

    fn urls(&self) -> impl Iterator<Item = &String> {
        (0..self.jobs.get()).flat_map(|_| &self.url)
    }

    pub(super) fn first(&self) -> Result<Gateway<'_>> {
        Gateway::new(&self.url[0], self.certs.as_deref())
    }

    /// All the sessions, beginning with one for each worker in turn.
    pub(super) async fn connect(&self) -> Result<Vec<Client>> {
        try_join_all(self.urls().map(|url| self.connect_to(url))).await
    }

    /// Likewise, but does without the later sessions that cannot be opened.
    pub(super) async fn connect_to_those_that_answer(&self) -> Result<Vec<Client>> {
        let mut clients = vec![self.connect_to(&self.url[0]).await?];
        let later = self.urls().skip(1).map(|url| Gateway::new(url, self.certs.as_deref()));
        let later = later.collect::<Result<Vec<_>>>()?;
        for outcome in
            join_all(later.iter().map(|it| timeout(SILENCE, it.connect_to_all_databases()))).await
        {
            match outcome.context("its worker does not answer").flatten() {
                Ok(client) => clients.push(client),
                Err(error) => out!("Doing without a session: {error:#}")?,
            }
        }
        Ok(clients)
    }

    async fn connect_to(&self, url: &str) -> Result<Client> {
        Gateway::new(url, self.certs.as_deref())?.connect_to_all_databases().await
    }
}
