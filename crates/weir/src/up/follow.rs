//! `weir up --follow`: a subscription for the cluster, made through the SQL port as any client could.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio_postgres::{AsyncMessage, Client, NoTls};
use weir_upstream::{ConnectionOptions, Server, literal};

use crate::client::explain;
use crate::folder::Folder;
use crate::output::{err, out};

const NAME: &str = "upstream";
/// Names the upstream that the cluster has followed.
const FOLLOWED_FILE: &str = "followed";
const OWN_TABLES: &str =
    "SELECT FROM pg_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema') LIMIT 1";
const POLL: Duration = Duration::from_millis(200);
const STATUS: &str = "SELECT upstream, publications, state, tables, rows_copied, rows_expected, lacking_collations FROM weir_subscriptions WHERE name = 'upstream'";

#[derive(clap::Args)]
pub struct Follow {
    /// Copy this PostgreSQL database's tables, and keep them current. The password may be in PGPASSWORD.
    #[arg(long, value_name = "URL")]
    follow: Option<String>,
    /// Follow only this publication's tables. Otherwise Weir makes a publication, and may give tables REPLICA IDENTITY FULL.
    #[arg(long, value_name = "NAME", requires = "follow")]
    publication: Option<String>,
    /// With C, order the upstream's text by code point. Otherwise a query that orders text by a collation which Weir lacks is refused.
    #[arg(long, value_parser = ["C", "upstream"], ignore_case = true, requires = "follow")]
    collation: Option<String>,
}

impl Follow {
    /// The connection string and what may be shown of it, if one was given.
    pub fn upstream(&self) -> Result<Option<(String, String)>> {
        let Some(url) = &self.follow else { return Ok(None) };
        let options = ConnectionOptions::parse(url)
            .context("--follow takes postgres://USER@HOST:PORT/DATABASE")?
            .or_environment(|name| std::env::var(name).ok());
        let connection = options.to_list();
        let server =
            Server::new(options).context("--follow takes postgres://USER@HOST:PORT/DATABASE")?;
        Ok(Some((connection, server.to_string())))
    }

    /// Makes the subscription through the worker at `port`, unless the cluster has had it. One that it has gets these options.
    pub async fn start(&self, port: u16, folder: &Folder) -> Result<()> {
        let Some((connection, shown)) = self.upstream()? else { return Ok(()) };
        let (client, watcher) = (connect(port).await?, connect(port).await?);
        let collation = self.collation.as_deref().map(|it| format!("collation = {}", literal(it)));
        if let Some(row) = watcher.query_opt(STATUS, &[]).await? {
            let other: &str = row.get("upstream");
            ensure!(other == shown, "this cluster follows {other}. Choose another --dir");
            let followed: Vec<&str> = row.get("publications");
            ensure!(
                self.publication.as_ref().is_none_or(|it| followed == [it]),
                "this cluster follows publication {}. Choose another --dir",
                followed.join(", ")
            );
            let reconnect =
                format!("ALTER SUBSCRIPTION {NAME} CONNECTION {}", literal(&connection));
            client
                .batch_execute(&reconnect)
                .await
                .map_err(explain)
                .context("cannot follow by this URL")?;
            if let Some(collation) = &collation {
                let alter = format!("ALTER SUBSCRIPTION {NAME} SET ({collation})");
                client.batch_execute(&alter).await.map_err(explain)?;
            }
        } else if std::fs::read_to_string(folder.join(FOLLOWED_FILE)).is_ok_and(|it| it == shown)
            && !watcher.query(OWN_TABLES, &[]).await?.is_empty()
        {
            return out!("not following {shown}: that subscription has been dropped");
        } else {
            let publication = match &self.publication {
                Some(name) => format!("\"{}\"", name.replace('"', "\"\"")),
                None => format!("weir_{:08x}", weir_net::Host::real().random() as u32),
            };
            let managed = format!("manage_publication = {}", self.publication.is_none());
            let create = format!(
                "CREATE SUBSCRIPTION {NAME} CONNECTION {} PUBLICATION {publication} WITH ({})",
                literal(&connection),
                Vec::from_iter([managed].into_iter().chain(collation)).join(", ")
            );
            tokio::select! {
                created = client.batch_execute(&create) => created.map_err(explain)?,
                never = show_progress(&watcher) => never,
            }
        }
        folder.write(FOLLOWED_FILE, shown.as_bytes())?;
        let row = connect(port).await?.query_one(STATUS, &[]).await?;
        if let lacking @ [_, ..] = &row.get::<_, Vec<&str>>("lacking_collations")[..] {
            out!(
                "queries that order text by collation {} are refused: add COLLATE \"C\" to them, or start with --collation C",
                lacking.join(" or ")
            )?;
        }
        out!("{}: {} tables of {shown}", row.get::<_, &str>("state"), row.get::<_, i64>("tables"))
    }
}

/// A session whose notices are printed.
async fn connect(port: u16) -> Result<Client> {
    let parameters = format!("host=127.0.0.1 port={port} user=weir dbname=weir");
    let (client, mut connection) =
        tokio_postgres::connect(&parameters, NoTls).await.map_err(explain)?;
    tokio::spawn(async move {
        let mut messages = futures::stream::poll_fn(|context| connection.poll_message(context));
        while let Some(Ok(message)) = messages.next().await {
            if let AsyncMessage::Notice(notice) = message {
                err!("{notice}");
            }
        }
    });
    Ok(client)
}

/// Draws a bar for the copy, until it is dropped.
async fn show_progress(watcher: &Client) -> ! {
    let template = "{prefix:.bold} {bar:30} {human_pos} of about {human_len} rows, {eta} left";
    let style = ProgressStyle::with_template(template).expect("it is valid");
    let bar = ProgressBar::new(0)
        .with_style(style)
        .with_prefix("copying")
        .with_finish(ProgressFinish::AndClear);
    loop {
        tokio::time::sleep(POLL).await;
        if let Ok(Some(row)) = watcher.query_opt(STATUS, &[]).await {
            bar.set_length(row.get::<_, i64>("rows_expected") as u64);
            bar.set_position(row.get::<_, i64>("rows_copied") as u64);
        }
    }
}
