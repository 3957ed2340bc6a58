//! The last entry that a lone voter has made durable, recorded apart from its log.
//!
//! A log that is cut short, or loses its last sector, looks like one that a crash has torn. The *watermark* tells them apart:
//! it is written after an entry is durable and before that is acknowledged, so no crash leaves a log that ends below it.
//! Two slots take turns, so a torn write leaves the previous watermark.
//!
//! A worker's [copy of the log](crate::log_copy) keeps its note in the same way.

use std::io;

use super::types::{LeaderId, LogId};
use crate::LogDisk;

#[derive(Clone, Copy, Default)]
pub struct Watermark {
    pub id: Option<LogId>,
    slot: usize,
}

impl Watermark {
    pub async fn read(disk: &dyn LogDisk) -> io::Result<Self> {
        let [first, second] = disk.watermarks().await?.map(|bytes| decode(&bytes));
        Ok(Self { id: first.max(second), slot: usize::from(second > first) })
    }

    /// It never falls, so a voter that restarts again still knows what it has lost.
    pub async fn raise(self, disk: &dyn LogDisk, id: Option<LogId>) -> io::Result<Self> {
        let Some(higher) = id.filter(|_| id > self.id) else { return Ok(self) };
        let slot = 1 - self.slot;
        disk.set_watermark(slot, encode(higher)).await.map(|()| Self { id, slot })
    }

    /// Writes it in the other slot too, so that no later one needs room on the disk.
    pub async fn reserve(self, disk: &dyn LogDisk) -> io::Result<()> {
        disk.set_watermark(1 - self.slot, self.id.map(encode).unwrap_or_default()).await
    }

    /// Leaves the disk with none.
    pub async fn erase(disk: &dyn LogDisk) -> io::Result<Self> {
        let zeros = vec![0; encode(LogId::new(LeaderId { term: 0, node_id: 0 }, 0)).len()];
        disk.set_watermark(0, zeros.clone()).await?;
        disk.set_watermark(1, zeros).await.map(|()| Self::default())
    }
}

fn encode(id: LogId) -> Vec<u8> {
    let words = [id.leader_id.term, id.leader_id.node_id, id.index].map(u64::to_le_bytes);
    [words.as_flattened(), &crc32fast::hash(words.as_flattened()).to_le_bytes()].concat()
}

fn decode(bytes: &[u8]) -> Option<LogId> {
    let [term, node_id, index] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    Some(LogId::new(LeaderId { term, node_id }, index)).filter(|&id| bytes.starts_with(&encode(id)))
}

#[tokio::test]
async fn a_watermark_never_falls_and_a_torn_one_leaves_the_one_before() {
    let directory = tempfile::tempdir().unwrap();
    let disk = crate::FileDisk::open(weir_net::Host::real(), directory.path()).unwrap();
    let id = |index| Some(LogId::new(LeaderId { term: 1, node_id: 0 }, index));
    let read = async || Watermark::read(&disk).await.unwrap();
    assert_eq!(read().await.id, None);
    for index in [1, 2, 3, 1] {
        read().await.raise(&disk, id(index)).await.unwrap();
    }
    assert_eq!(read().await.id, id(3));
    disk.set_watermark(read().await.slot, vec![9; 5]).await.unwrap();
    assert_eq!(read().await.id, id(2));
}
