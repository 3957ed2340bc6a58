//! What a worker does while its disk is too full for its store to be opened.
//!
//! Voters that have rebooted wait to hear from every worker. So it tells them how far its store and its copy of the log have come, and
//! gives them entries. It takes none itself, and the leader is told that it is down and full.

use std::sync::Arc;

use weir_cluster::Room;
use weir_log::{Stream, StreamConfig};
use weir_net::{Endpoint, Host};

use crate::engine::EngineError;
use crate::writer::Writer;
use crate::{MemoryEngine, Store};

/// Speaks for a store that has these `records`, from now until the process ends.
pub fn stand_by(
    host: Host,
    endpoint: Endpoint,
    records: MemoryEngine,
    config: StreamConfig,
) -> Result<(), EngineError> {
    let engine = Arc::new(records);
    let store = Store::open(engine.clone())?;
    let Some(address) = store.address_at(endpoint.address())? else {
        tokio::spawn(async move { weir_log::enrol(&endpoint, &config.voters).await });
        return Ok(());
    };
    endpoint.take_id(address.id());
    let progress = Writer::new(
        crate::engine::DeferringEngine::new(engine),
        Arc::default(),
        address,
        store.records().cloned(),
    )
    .progress();
    let stream = Stream::start(host, endpoint, config, store.recovered());
    stream.halt();
    stream.report_room(Room {
        as_of: progress.applied,
        for_rows: 0,
        for_deletes: 0,
        ..Room::UNLIMITED
    });
    stream.report(progress);
    tokio::spawn(async move { stream.withdraw().await });
    Ok(())
}
