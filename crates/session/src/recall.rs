//! Reads of views that clients send as text every time, kept ready to run by each thread.
//!
//! Sessions with one role, database and search path share them. That is safe because whichever session binds one
//! anew checks that role's grants, and every use checks that the binding suits its own catalog, zone and path.

use std::cell::RefCell;
use std::sync::Arc;

use thread_local::ThreadLocal;
use weir_plan::SearchPath;
use weir_txn::statement::Prepared;
use weir_types::{HashMap, Type, Value};

use super::Session;
use crate::literals;

/// How much a thread keeps. The plans are shared with the worker's cache, while that has them.
const KEPT_BYTES: usize = 6 << 20;

#[derive(Default)]
pub(crate) struct Recalled(ThreadLocal<Own>);

/// Aligned, so that no two threads write to one cache line.
#[derive(Default)]
#[repr(align(128))]
struct Own(RefCell<Texts>);

#[derive(Default)]
struct Texts {
    /// The version of the catalog that they were prepared for. A session may bind one to a later catalog,
    /// but its parameters then keep types that its text would no longer give them.
    version: u64,
    statements: HashMap<String, Vec<(SearchPath, Arc<Prepared>)>>,
    bytes: usize,
}

impl Session {
    /// The statement for `text`, if that is a read of a view or a constant, and takes no work to prepare.
    pub fn recall(&mut self, text: &str, declared: &[Type]) -> Option<Arc<Prepared>> {
        self.find_horizon()?;
        let catalog = self.proofs.horizon.as_ref()?.catalog();
        let mut texts = self.worker.recalled().0.get_or_default().0.borrow_mut();
        if texts.version != catalog.version() {
            (texts.version < catalog.version()).then_some(())?;
            *texts = Texts { version: catalog.version(), ..Texts::default() };
        }
        if let Some(known) = texts.statements.get(text)
            && let Some((_, statement)) = known.iter().find(|(path, _)| path == self.path())
            && statement.source.declared == declared
            && statement.zone_other_than(self.zone()).is_none()
            && statement
                .binding
                .lock()
                .whole()
                .is_some_and(|it| it.suits(catalog, self.zone(), self.path()))
        {
            return Some(statement.clone());
        }
        literals::is_select(text).then_some(())?;
        let statement = self.cached(text, declared)?;
        let binding = statement.binding.lock().whole()?.clone();
        (binding.view_read.is_some() || binding.constant.is_some()).then_some(())?;
        (binding.catalog.version() == texts.version).then_some(())?;
        if texts.bytes > KEPT_BYTES {
            *texts = Texts { version: texts.version, ..Texts::default() };
        }
        texts.bytes += statement.uncounted_bytes();
        let known = texts.statements.entry(text.to_owned()).or_default();
        known.retain(|(path, _)| path != self.path());
        known.push((self.path().clone(), statement.clone()));
        Some(statement)
    }

    /// Like [`recall`](Self::recall), for a text with its keys written in. It gives their values too.
    pub fn recall_with_literals(&mut self, text: &str) -> Option<(Arc<Prepared>, Vec<Value>)> {
        let Some(template) = literals::lift(text) else {
            return Some((self.recall(text, &[]).filter(|s| s.params().is_empty())?, Vec::new()));
        };
        let statement = self.recall(&template.text, &template.types)?;
        let values = self.values_of(&template, statement.params())?;
        Some((statement, values))
    }
}
