//! The statements that a worker's sessions share, by their text, in bounded memory.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};
use weir_types::{HashMap, Type};

use super::binding::{Binding, LastBinding, Outline};
use super::{Prepared, Script, Source};

/// Longer texts are mostly data, and unlikely to come again.
const CACHED_TEXT_BYTES: usize = 4 << 10;
/// A cache keeps no plan that would be more than one part in this many of a generation.
const PLAN_SHARE: usize = 4;
/// A statement lets go of its catalog once so many versions have followed it, or at most twice as many.
/// Until then its plan may be carried over to the latest.
const KEPT_VERSIONS: u64 = 8;

/// The texts that a worker has seen lately. One that is not used for a whole generation is dropped,
/// but can still be found while a session keeps it prepared.
pub struct ScriptCache {
    generations: Mutex<Generations>,
    generation_bytes: usize,
    kept: Mutex<HashMap<String, Weak<Source>>>,
    /// The statements that sessions keep under names.
    named: Mutex<Vec<Weak<Prepared>>>,
    /// The version of the catalog at which old ones were last let go of.
    swept: AtomicU64,
}

#[derive(Default)]
struct Generations {
    /// For each text, a script for each way in which its parameters were declared.
    young: HashMap<String, Vec<Script>>,
    old: HashMap<String, Vec<Script>>,
    young_bytes: usize,
}

impl ScriptCache {
    pub(crate) fn new(memory_bytes: usize) -> ScriptCache {
        let (generations, kept, named, swept) = Default::default();
        ScriptCache { generations, generation_bytes: memory_bytes / 2, kept, named, swept }
    }

    /// Notes a statement that may lie idle for long.
    pub fn watch(&self, statement: &Arc<Prepared>) {
        let mut named = self.named.lock();
        if named.len() == named.capacity() {
            named.retain(|statement| statement.strong_count() > 0);
            let live = named.len();
            named.shrink_to(2 * live);
            named.reserve(live);
        }
        named.push(Arc::downgrade(statement));
    }

    /// Has idle statements let go of catalogs that are well behind the `latest` version. Each of those
    /// keeps whatever has been dropped or replaced since, and nothing counts that.
    pub fn release_old_catalogs(&self, latest: u64) {
        let is_due = |swept| (latest >= swept + KEPT_VERSIONS).then_some(latest);
        if self.swept.fetch_update(Relaxed, Relaxed, is_due).is_err() {
            return;
        }
        let is_old = |binding: &Binding| binding.catalog.version() + KEPT_VERSIONS <= latest;
        // Many statements may share a binding, and must then share its outline. The binding is kept until the end,
        // so that no other can come to have its address.
        let mut released = HashMap::<usize, (Arc<Binding>, Arc<Outline>)>::default();
        let mut release = |last: &mut LastBinding| {
            if let Some(binding) = last.whole().filter(|binding| is_old(binding)) {
                let entry = released.entry(Arc::as_ptr(binding).addr());
                let pair =
                    entry.or_insert_with(|| (binding.clone(), Arc::new(binding.outline.clone())));
                *last = LastBinding::Released(pair.1.clone());
            }
        };
        let named = Vec::from_iter(self.named.lock().iter().filter_map(Weak::upgrade));
        let mut sources = Vec::from_iter(named.iter().map(|statement| statement.source.clone()));
        let generations = self.generations.lock();
        let scripts = generations.young.values().chain(generations.old.values()).flatten();
        sources.extend(scripts.flat_map(|script| script.iter().cloned()));
        drop(generations);
        named.iter().for_each(|statement| release(&mut statement.binding.lock()));
        sources.iter().for_each(|source| source.latest.lock().retain(|binding| !is_old(binding)));
    }

    /// Lets others share `source`, which is all of `text`, for as long as it lives.
    pub fn share(&self, text: &str, source: &Arc<Source>) {
        let mut kept = self.kept.lock();
        if kept.len() == kept.capacity() {
            kept.retain(|_, source| source.strong_count() > 0);
            let live = kept.len();
            kept.shrink_to(2 * live);
            kept.reserve(live);
        }
        if text.len() <= CACHED_TEXT_BYTES {
            kept.insert(text.to_owned(), Arc::downgrade(source));
        }
    }

    /// The script with this text and these types of parameters.
    pub fn get(&self, text: &str, declared: &[Type]) -> Option<Script> {
        let find = |generation: &HashMap<String, Vec<Script>>| {
            generation.get(text)?.iter().find(|script| script[0].declared == declared).cloned()
        };
        let generations = self.generations.lock();
        if let Some(script) = find(&generations.young) {
            return Some(script);
        }
        let script = find(&generations.old);
        drop(generations);
        let Some(script) = script else {
            let source = self.kept.lock().get(text)?.upgrade()?;
            return (source.declared == declared).then(|| [source].into());
        };
        self.insert(text, &script);
        Some(script)
    }

    /// Keeps a script, unless its text is long.
    pub fn insert(&self, text: &str, script: &Script) {
        if text.len() > CACHED_TEXT_BYTES {
            return;
        }
        // One that comes from the old generation brings its plan.
        let bytes = |source: &Arc<Source>| {
            source.bytes + source.latest.lock().iter().map(|binding| binding.bytes).sum::<usize>()
        };
        let mut generations = self.generations.lock();
        generations.young.entry(text.to_owned()).or_default().push(script.clone());
        self.count(generations, script.iter().map(bytes).sum());
    }

    /// Says whether `source` may keep a plan of this size, and if so counts it.
    pub fn admits(&self, source: &Source, plan_bytes: usize) -> bool {
        let fits = plan_bytes <= self.generation_bytes / PLAN_SHARE;
        if fits && source.parsed.text().len() <= CACHED_TEXT_BYTES {
            self.count(self.generations.lock(), plan_bytes);
        }
        fits
    }

    fn count(&self, mut generations: MutexGuard<Generations>, bytes: usize) {
        generations.young_bytes += bytes;
        if generations.young_bytes > self.generation_bytes {
            let old = std::mem::take(&mut generations.young);
            let expired =
                std::mem::replace(&mut *generations, Generations { old, ..Generations::default() });
            // Freeing a generation takes a while, and need not hold up other sessions.
            drop(generations);
            drop(expired);
        }
    }
}
