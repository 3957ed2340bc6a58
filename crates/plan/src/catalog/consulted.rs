//! What some work has read of a catalog, so that its result can be kept for another catalog that has the same there.
//!
//! The catalog's parts are [`Noted`], so none can be read unnoticed. A lookup that does not say what it is for
//! counts as a read of everything.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_types::TableId;

use super::{Catalog, Object, ObjectId};
use crate::NamespaceId;

thread_local! {
    static IS_NOTING: Cell<bool> = const { Cell::new(false) };
    static NOTES: RefCell<BTreeSet<Subject>> = const { RefCell::new(BTreeSet::new()) };
}

/// What one lookup was for.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Object(ObjectId),
    Name((NamespaceId, Arc<str>)),
    IndexesOf(TableId),
    /// Every object of the same kind as this id.
    AllLike(ObjectId),
    Everything,
}

/// A part of a catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Noted<T>(T);

impl<T> Noted<T> {
    /// The part, for a caller that reads only `subject` of it.
    #[inline]
    pub fn about(&self, subject: impl FnOnce() -> Subject) -> &T {
        #[cold]
        fn note(subject: Subject) {
            NOTES.with_borrow_mut(|notes| notes.insert(subject));
        }
        if IS_NOTING.get() {
            note(subject());
        }
        &self.0
    }
}

impl<T> Deref for Noted<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.about(|| Subject::Everything)
    }
}

impl<T> DerefMut for Noted<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.about(|| Subject::Everything);
        &mut self.0
    }
}

/// What has been read of a catalog. Its roles and its namespaces always count as read.
#[derive(Clone)]
pub struct Consulted(Arc<[Subject]>);

impl Consulted {
    /// Does `work`, and says what it has read of any catalog. It must not call this itself.
    pub fn by<T>(work: impl FnOnce() -> T) -> (T, Consulted) {
        /// Ends the noting, even after a panic.
        struct Noting;

        impl Drop for Noting {
            fn drop(&mut self) {
                IS_NOTING.set(false);
            }
        }

        assert!(!IS_NOTING.replace(true), "these calls do not nest");
        let _noting = Noting;
        let result = work();
        (result, Consulted(NOTES.take().into_iter().collect()))
    }

    /// Whether the work, which has read `old`, would have found just the same in `new`.
    pub fn is_alike_in(&self, old: &Catalog, new: &Catalog) -> bool {
        let is_alike = |subject: &Subject| match *subject {
            Subject::Object(id) => {
                are_shared(old.object(id), new.object(id), Object::is_shared_with)
            }
            Subject::Name(ref name) => {
                old.directory.names.get(name) == new.directory.names.get(name)
            }
            Subject::IndexesOf(table) => {
                are_shared(old.indexes_of(table), new.indexes_of(table), Arc::ptr_eq)
            }
            Subject::AllLike(first) => {
                are_shared(old.all_like(first), new.all_like(first), Object::is_shared_with)
            }
            Subject::Everything => false,
        };
        old.roles == new.roles && old.namespaces == new.namespaces && self.0.iter().all(is_alike)
    }
}

/// Whether two lists have the very same items. Equal ones would not do: a type equals itself under another name.
fn are_shared<T, I: IntoIterator<Item = T>>(old: I, new: I, is_shared: fn(T, T) -> bool) -> bool {
    let mut new = new.into_iter();
    old.into_iter().all(|it| new.next().is_some_and(|other| is_shared(it, other)))
        && new.next().is_none()
}
