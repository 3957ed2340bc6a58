//! Makes compactions give way to the threads that serve clients.
//!
//! RocksDB's own setting is the lowest priority of all, at which a node that stays busy would never compact.
//! This one leaves a compaction about a seventh of a core that it has to share.

use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener};
use rust_rocksdb::{CompactionOptions, DB, LiveFile};
use rustix::process::{getpriority_process, setpriority_process};

const NICENESS: i32 = 8;

/// For the compactions that run on RocksDB's threads, which are all but those of [`compact_file`].
pub struct Courtesy;

impl EventListener for Courtesy {
    fn on_compaction_begin(&self, _: &CompactionJobInfo) {
        give_way();
    }
}

/// Compacts `file`, and what it overlaps in `level`, into that level.
///
/// RocksDB does that on the calling thread, and does not tell [`Courtesy`]. A thread without privileges cannot
/// take its priority back, and the caller's has other work later. So the compaction gets a thread of its own.
pub fn compact_file(
    db: &DB,
    file: &LiveFile,
    level: i32,
    configure: impl FnOnce(&mut CompactionOptions) + Send,
) -> Option<()> {
    let compact = || {
        give_way();
        let mut options = CompactionOptions::default();
        configure(&mut options);
        db.compact_files(&options, [&file.name], level).ok().map(drop)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("compaction".into());
        let outcome = thread.spawn_scoped(scope, compact).ok()?.join();
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn give_way() {
    // Only on Linux is that a matter of the calling thread alone.
    if cfg!(target_os = "linux") && getpriority_process(None).is_ok_and(|own| own < NICENESS) {
        let _ = setpriority_process(None, NICENESS);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use rust_rocksdb::event_listener::SubcompactionJobInfo;
    use weir_store::engine::{Batch, Engine, Write};

    use super::*;
    use crate::{Generations, MIB, RocksEngine};

    /// Notes the niceness of each thread that begins to merge files.
    #[derive(Clone, Default)]
    struct Observer(Arc<Mutex<Vec<i32>>>);

    impl EventListener for Observer {
        fn on_subcompaction_begin(&self, _: &SubcompactionJobInfo) {
            self.0.lock().push(getpriority_process(None).unwrap());
        }
    }

    #[test]
    fn a_compaction_of_single_files_gives_way_and_its_caller_does_not() {
        let (folder, observer) = (tempfile::tempdir().unwrap(), Observer::default());
        let mut engine = RocksEngine::open(folder.path().join("unobserved"), 64 * MIB).unwrap();
        engine.options.add_event_listener(observer.clone());
        let observed = Generations::open(folder.path().into(), engine.options.clone(), MIB);
        engine.generations = Arc::new(observed.unwrap());
        let own = getpriority_process(None).unwrap();
        for write in [Write::Put(&[1], b"row"), Write::Delete(&[1])] {
            engine.write(&Batch::from_iter([write])).and_then(|()| engine.flush()).unwrap();
        }
        engine.sink_all(&engine.generation());
        let seen = observer.0.lock();
        assert!(!seen.is_empty() && seen.iter().all(|&it| it >= NICENESS), "{seen:?}");
        assert_eq!(getpriority_process(None).unwrap(), own);
    }
}
