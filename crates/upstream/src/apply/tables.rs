//! An applier's tables: which of Weir's each upstream relation feeds, and which are unreadable.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_cluster::{Lsn, Unreadable, UnreadableTables, abridged};
use weir_plan::{Catalog, SubscriptionId, Table};
use weir_types::{Error, HashMap, Result};

use crate::catalog::Shape;

/// A table of Weir's, with the shape that it was made to match.
pub struct Mirrored {
    pub name: Arc<str>,
    pub table: Arc<Table>,
    pub shape: Shape,
    /// The shapes that it had before, and that changes which are yet to be applied may still have, oldest first. Each has
    /// a position after which no change has it.
    former: Vec<(Shape, Lsn)>,
}

/// The tables that an applier has to do with.
pub enum Scope {
    /// All of the subscription's, except those that are being copied again.
    AllBut(BTreeSet<Arc<str>>),
    Only(BTreeSet<Arc<str>>),
}

pub struct Tables {
    pub scope: Scope,
    /// As the next commit will record them, unless it reaches the end of what some are catching up with.
    pub unreadable: UnreadableTables,
    /// Those that stay hidden for now, however far they have caught up.
    pub in_doubt: BTreeSet<Arc<str>>,
    by_oid: HashMap<u32, Arc<Mirrored>>,
    /// The shapes that tables have had, each with a position after which no change has it.
    former: Vec<(Shape, Lsn)>,
    /// That of the catalog which `by_oid` was made from.
    version: Option<u64>,
}

impl Mirrored {
    /// The former shapes that a change which commits at `lsn` may be as old as.
    pub fn former_at(&self, lsn: Lsn) -> impl Iterator<Item = &Shape> {
        self.former.iter().filter(move |(_, until)| lsn < *until).map(|(shape, _)| shape)
    }
}

impl Scope {
    pub fn has(&self, name: &str) -> bool {
        match self {
            Scope::AllBut(others) => !others.contains(name),
            Scope::Only(own) => own.contains(name),
        }
    }
}

impl Tables {
    pub fn new(scope: Scope, unreadable: UnreadableTables) -> Tables {
        let (in_doubt, by_oid, former, version) = Default::default();
        Tables { scope, unreadable, in_doubt, by_oid, former, version }
    }

    /// Goes by `catalog` from now on, having applied all before `lsn`.
    pub fn refresh(&mut self, catalog: &Catalog, id: SubscriptionId, lsn: Lsn) -> Result<()> {
        let has_expired = self.former.extract_if(.., |(_, until)| *until <= lsn).count() > 0;
        if self.version.replace(catalog.version()) == Some(catalog.version()) && !has_expired {
            return Ok(());
        }
        self.by_oid.clear();
        for (table, mark) in catalog.followed_by(id) {
            // The oids of a table that is not followed may be another's by now.
            if !self.is_followed(&mark.name) {
                continue;
            }
            let shape = Shape::of(mark)?;
            let former =
                self.former.iter().filter(|(it, _)| it.oid == shape.oid).cloned().collect();
            let mirrored =
                Arc::new(Mirrored { name: mark.name.clone(), table: table.clone(), shape, former });
            self.by_oid
                .extend(mirrored.shape.parts.iter().map(|part| (part.oid, mirrored.clone())));
        }
        Ok(())
    }

    /// Takes back the tables that were being copied again, with what has become of them.
    pub fn adopt(&mut self, outcomes: UnreadableTables) {
        self.unreadable.extend(outcomes);
        (self.scope, self.version) = (Scope::AllBut(BTreeSet::new()), None);
    }

    /// Notes that changes before `until` may be of a table that had this `shape`.
    pub fn remember(&mut self, shape: Shape, until: Lsn) {
        self.former.push((shape, until));
        self.version = None;
    }

    /// Whether the table with this name takes the upstream's changes from this applier.
    pub fn is_followed(&self, name: &str) -> bool {
        self.scope.has(name)
            && matches!(self.unreadable.get(name), None | Some(Unreadable::CatchingUp { .. }))
    }

    /// The table that is to take a change to the relation `oid` which commits at `lsn`, if any.
    pub fn taking(&self, oid: u32, lsn: Lsn) -> Option<&Arc<Mirrored>> {
        self.by_oid.get(&oid).filter(|mirrored| match self.unreadable.get(&mirrored.name) {
            None => true,
            Some(Unreadable::CatchingUp { from, .. }) => lsn >= *from,
            Some(Unreadable::Copying | Unreadable::Stopped(_)) => false,
        })
    }

    /// Keeps readers from a table until the applier has reached `lsn`.
    pub fn hide_until(&mut self, name: &Arc<str>, lsn: Lsn, rewriter: Option<u32>) {
        let fresh = Unreadable::CatchingUp { from: Lsn(0), until: lsn, rewritten_by: None };
        if let Unreadable::CatchingUp { until, rewritten_by, .. } =
            self.unreadable.entry(name.clone()).or_insert(fresh)
        {
            (*until, *rewritten_by) = (lsn.max(*until), rewriter.or(*rewritten_by));
        }
    }

    /// Notes that the transaction `xid` has emptied a table.
    pub fn note_truncation(&mut self, name: &str, xid: u32) {
        if let Some(Unreadable::CatchingUp { rewritten_by, .. }) = self.unreadable.get_mut(name) {
            rewritten_by.take_if(|rewriter| *rewriter == xid);
        }
    }

    pub fn copy_again(&mut self, name: &Arc<str>, reason: &str) {
        tracing::info!(table = %name, reason, "a followed table is to be copied");
        self.unreadable.insert(name.clone(), Unreadable::Copying);
    }

    pub fn stop(&mut self, name: &Arc<str>, error: &Error) {
        let stopped = Unreadable::Stopped(abridged(error));
        if self.unreadable.insert(name.clone(), stopped.clone()) != Some(stopped) {
            tracing::warn!(table = %name, code = %error.code, "a table cannot be followed: see weir_subscription_tables");
        }
    }

    /// The tables that are unreadable once all before `lsn` has been applied.
    pub fn unreadable_at(&self, lsn: Lsn) -> UnreadableTables {
        let later = self.unreadable.iter().filter_map(|(name, state)| match state {
            Unreadable::CatchingUp { until, rewritten_by, .. }
                if *until <= lsn && !self.in_doubt.contains(name) =>
            {
                rewritten_by.map(|_| (name.clone(), Unreadable::Copying))
            }
            _ => Some((name.clone(), state.clone())),
        });
        later.collect()
    }
}
