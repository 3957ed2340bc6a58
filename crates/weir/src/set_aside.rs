//! The stores that a worker keeps because they, or its copy of the log, have entries which the log has lost.
//!
//! Such a store may have the only copy of acknowledged writes. So it is flushed and renamed, never deleted, and
//! `weir status` warns of it until an operator has moved it out of the worker's folder.
//!
//! The worker's copy of the log goes with it, and comes back with it. Stores that were saved at different positions are of no use without one.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use weir_log::{PARTED_PREFIX, Stream, parted_name};
use weir_net::Host;
use weir_types::Position;
use weir_worker::Worker;

use crate::folder::Folder;
use crate::node::{LOG_COPY_FOLDER, SET_ASIDE, STORE_FOLDER};

const COUNT_INTERVAL: Duration = Duration::from_secs(1);

/// Has the next start set aside the store of `worker`, which has diverged with entries up to `head`.
pub async fn prepare(folder: &Folder, worker: &Worker, head: Position) -> anyhow::Result<()> {
    tokio::join!(biased; worker.shards().save(), worker.stream().await_own_copy());
    let name = parted_name(&folder.join(""), head);
    tracing::warn!("starting empty; the rows that the log has lost stay in {name}");
    folder.write(SET_ASIDE, name.as_bytes())?;
    Ok(())
}

/// Renames the store, if the last life has [prepared](prepare) that. Or takes up one that an operator has put back.
pub fn carry_out(folder: &Folder) -> io::Result<()> {
    let store = folder.join(STORE_FOLDER);
    let (copy, packed) = (folder.join(LOG_COPY_FOLDER), store.join(LOG_COPY_FOLDER));
    let Ok(name) = fs::read_to_string(folder.join(SET_ASIDE)) else {
        return move_copy(&packed, &copy);
    };
    let aside = folder.join(&name);
    // The last start may have got this far.
    if store.exists() && !aside.exists() {
        // This fails if the store is a link to another volume.
        if let Err(error) = move_copy(&copy, &packed) {
            tracing::warn!(%error, "cannot set the copy of the log aside with the store");
        }
        fs::rename(store, aside)?;
        fs::File::open(folder.join("."))?.sync_all()?;
    }
    fs::remove_file(folder.join(SET_ASIDE))
}

/// Moves a copy of the log, if there is one, in place of any other.
fn move_copy(from: &Path, to: &Path) -> io::Result<()> {
    if !from.exists() {
        return Ok(());
    }
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::rename(from, to)?;
    let mut parents = [to, from].into_iter().filter_map(Path::parent);
    parents.try_for_each(|parent| fs::File::open(parent)?.sync_all())
}

/// Tells the leader how many such stores `directory` has, from now on. The stream may add a copy of the log to them.
pub fn report(host: Host, stream: Stream, directory: PathBuf) -> io::Result<()> {
    let mut stores = count(&directory)?;
    stream.report_set_aside(stores);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(COUNT_INTERVAL).await;
            let directory = directory.clone();
            stores = host.blocking(move || count(&directory)).await.unwrap_or(stores);
            stream.report_set_aside(stores);
        }
    });
    Ok(())
}

fn count(directory: &Path) -> io::Result<u32> {
    let is_store =
        |file: fs::DirEntry| file.file_name().to_string_lossy().starts_with(PARTED_PREFIX);
    fs::read_dir(directory)?.map(|file| file.map(is_store).map(u32::from)).sum()
}
