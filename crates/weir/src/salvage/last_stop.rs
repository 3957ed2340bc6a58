//! How far the log went when a worker was stopped. That is how `weir salvage` knows whether its store has every write.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use weir_log::{FolderMark, Stream};
use weir_net::Host;
use weir_types::Position;

use crate::folder::{Folder, write_whole};

const FILE: &str = "log-at-stop";

/// Every write that was acknowledged before `time` is at or before `position`.
pub struct LastStop {
    position: Position,
    /// In microseconds since 1970.
    time: i64,
}

impl LastStop {
    /// Asks the log, and waits without limit for the entries up to there.
    pub async fn ask(stream: &Stream) -> Option<Self> {
        let (time, position) = (stream.now(), stream.latest().await.ok()?);
        stream.wait_for(position).await;
        Some(Self { position, time })
    }

    /// Records it, if there is one. It is true whether or not the store is then saved.
    pub async fn write(stop: Option<Self>, host: &Host, folder: &Folder) {
        let Some(Self { position, time }) = stop else { return };
        let (path, text) = (folder.join(FILE), format!("{} {time}", position.0));
        if let Err(error) = host.blocking(move || write_whole(&path, text.as_bytes())).await {
            tracing::warn!("{error:#}");
        }
    }

    /// For a worker that starts. The record of a clean stop is removed durably after this, and it counts only beside that.
    pub fn forget(folder: &Folder) -> io::Result<()> {
        match fs::remove_file(folder.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// The time before which the store in the folder `dir`, which is at `saved`, has every acknowledged write.
    pub fn prove(dir: &Path, saved: Position) -> Result<i64> {
        ensure!(FolderMark::has_stopped_cleanly(dir)?, "its worker did not stop cleanly");
        let text = fs::read_to_string(dir.join(FILE)).unwrap_or_default();
        let parse = |(position, time): (&str, &str)| {
            Some(Self { position: Position(position.parse().ok()?), time: time.parse().ok()? })
        };
        let stop = text.split_once(' ').and_then(parse);
        let stop = stop.context("its worker was not known to have caught up when it stopped")?;
        ensure!(saved >= stop.position, "its worker did not save all that it had when it stopped");
        Ok(stop.time)
    }
}
