//! The stores that a worker keeps because they have entries which the log has lost.
//!
//! Such a store may have the only copy of acknowledged writes. So it is flushed and renamed, never deleted, and
//! `weir status` warns of it until an operator has moved it out of the worker's folder.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use weir_log::Stream;
use weir_net::Host;
use weir_types::Position;
use weir_worker::Worker;

use crate::folder::Folder;
use crate::node::{SET_ASIDE, STORE_FOLDER};

const PREFIX: &str = "parted-at-";
const COUNT_INTERVAL: Duration = Duration::from_secs(1);

/// Has the next start set aside the store of `worker`, which has diverged with entries up to `head`.
pub async fn prepare(folder: &Folder, worker: &Worker, head: Position) -> anyhow::Result<()> {
    worker.shards().save().await;
    let mut names = (0..).map(|n| format!("{PREFIX}{}-{n}", head.0));
    let name = names.find(|name| !folder.join(name).exists()).expect("there is no end of names");
    tracing::warn!("starting empty; the rows that the log has lost stay in {name}");
    folder.write(SET_ASIDE, name.as_bytes())?;
    Ok(())
}

/// Renames the store, if the last life has [prepared](prepare) that.
pub fn carry_out(folder: &Folder) -> io::Result<()> {
    let Ok(name) = fs::read_to_string(folder.join(SET_ASIDE)) else { return Ok(()) };
    let (store, aside) = (folder.join(STORE_FOLDER), folder.join(&name));
    // The last start may have got this far.
    if store.exists() && !aside.exists() {
        fs::rename(store, aside)?;
        fs::File::open(folder.join("."))?.sync_all()?;
    }
    fs::remove_file(folder.join(SET_ASIDE))
}

/// Tells the leader how many such stores `directory` has, from now until it has none.
pub fn report(host: Host, stream: Stream, directory: PathBuf) -> io::Result<()> {
    let mut stores = count(&directory)?;
    stream.report_set_aside(stores);
    tokio::spawn(async move {
        while stores > 0 {
            tokio::time::sleep(COUNT_INTERVAL).await;
            let directory = directory.clone();
            stores = host.blocking(move || count(&directory)).await.unwrap_or(stores);
            stream.report_set_aside(stores);
        }
    });
    Ok(())
}

fn count(directory: &Path) -> io::Result<u32> {
    let is_store = |file: fs::DirEntry| file.file_name().to_string_lossy().starts_with(PREFIX);
    fs::read_dir(directory)?.map(|file| file.map(is_store).map(u32::from)).sum()
}
