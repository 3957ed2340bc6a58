//! The applier's changes of the schema: those that the upstream has made, and `TRUNCATE`.
//!
//! None may keep the other tables waiting. So a table that cannot be altered by one entry is copied again instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use pg_walstream::LogicalReplicationMessage as Decoded;
use weir_cluster::{Lsn, Unreadable};
use weir_types::{Result, SqlState};

use super::Applier;
use super::feed::Event;
use super::probe::Probe;
use crate::catalog::Shape;
use crate::editor::Editor;
use crate::term::Haste;
use crate::wire::malformed;
use crate::{is_passing, mirror, unfit};

type Shapes = BTreeMap<Arc<str>, Shape>;

impl Applier {
    /// Probes the upstream, and makes the tables match the schema that the probe saw.
    pub(super) async fn follow_schema(&mut self) -> Result<Probe> {
        let mut described = None;
        loop {
            let time = self.term.gateway.stream().head().entry.time;
            let (probe, digest) = (self.prober.probe(time).await?, self.prober.digest.clone());
            if self.digest.as_ref() == Some(&digest) {
                return Ok(probe);
            }
            self.digest = None;
            // Shapes that were read between two probes that agree are those of both.
            if let Some((_, shapes)) = described.filter(|(before, _)| *before == digest) {
                self.reconcile(shapes, probe.end).await?;
                self.digest = Some(digest);
                return Ok(probe);
            }
            let shapes =
                Shape::fetch_all(&mut self.prober.connection, &self.term.definition.publications)
                    .await?;
            described =
                Some((digest, Shapes::from_iter(shapes.into_iter().map(|it| (it.name(), it)))));
        }
    }

    /// Makes the tables match `upstream`, which is how they were defined when its log ended at `end`. The changes
    /// before that are of no known shape, so a table that differs is hidden until they have been applied.
    async fn reconcile(&mut self, upstream: Shapes, end: Lsn) -> Result<()> {
        let step = self.term.gateway.latest().await?;
        let marks = step.state.catalog.followed_by(self.term.id).map(|(_, mark)| mark);
        let mut local: Shapes =
            marks.map(|mark| Ok((mark.name.clone(), Shape::of(mark)?))).collect::<Result<_>>()?;
        let scope = &self.tables.scope;
        local.retain(|name, _| scope.has(name));
        self.tables.unreadable.retain(|name, _| {
            !scope.has(name) || local.contains_key(name) || upstream.contains_key(name)
        });
        self.published =
            upstream.values().filter(|it| it.obstacle().is_none()).map(Shape::name).collect();

        for (name, new) in &upstream {
            let is_renamed =
                |old: &&Shape| old.oid == new.oid && !upstream.contains_key(&old.name());
            let old = local.get(name).or_else(|| local.values().find(is_renamed));
            let old = old.filter(|old| self.tables.is_followed(&old.name())).cloned();
            if let Some(obstacle) = new.obstacle().filter(|_| self.tables.scope.has(name)) {
                self.tables.stop(name, &obstacle);
            } else if self.tables.is_followed(name)
                && old.as_ref().is_none_or(|old| old.encode() != new.encode())
            {
                match self.evolve(old.as_ref(), new, end).await {
                    Ok(()) => drop(old.and_then(|old| local.remove(&old.name()))),
                    Err(error) if is_passing(&error) => return Err(error),
                    Err(error) => self.tables.copy_again(name, &error.message),
                }
            }
        }
        for name in local.into_keys().filter(|name| !upstream.contains_key(name)).collect_vec() {
            self.drop_table(&name).await?;
        }
        Ok(())
    }

    /// Alters a table in place, or fails if it has to be copied.
    async fn evolve(&mut self, old: Option<&Shape>, new: &Shape, end: Lsn) -> Result<()> {
        let old = old.ok_or_else(|| unfit("it is new"))?;
        let provisos = new
            .keeps_rows_of(old)
            .ok_or_else(|| unfit("its rows may have changed with its definition"))?;
        if !provisos.new_partitions.is_empty() {
            let sizes = provisos
                .new_partitions
                .iter()
                .map(|oid| format!("pg_relation_size({oid})"))
                .join(" + ");
            if self.prober.connection.values(&format!("SELECT {sizes}")).await? != ["0"] {
                return Err(unfit("it has a new partition with rows"));
            }
        }
        self.tables.hide_until(&new.name(), end, provisos.rewritten_by);
        if old.name() != new.name() && self.tables.unreadable.contains_key(&old.name()) {
            return Err(unfit("it was renamed while it was catching up"));
        }
        self.commit_unreadable().await?;
        self.term.alter(Haste::AtOnce, |editor| mirror::evolve(editor, old, new)).await?;
        self.tables.remember(old.clone(), end);
        Ok(())
    }

    /// Drops a table that is no longer published. If views depend on it, it stays, and cannot be read.
    async fn drop_table(&mut self, name: &Arc<str>) -> Result<()> {
        let gone = unfit("the upstream has dropped it, or no longer publishes it")
            .with_hint("Weir drops it too, once no view depends on it.");
        self.tables.stop(name, &gone);
        self.commit_unreadable().await?;
        match self
            .term
            .alter(Haste::AtOnce, |editor| editor.run(&format!("DROP TABLE {name}")))
            .await
        {
            Ok(()) => drop(self.tables.unreadable.remove(name)),
            Err(error) if is_passing(&error) => return Err(error),
            Err(_) => {}
        }
        Ok(())
    }

    /// Applies the `TRUNCATE` that is the next event. The position stays before it until the next commit, so after a
    /// crash it may be applied again, but then nothing has come in between.
    pub(super) async fn truncate(&mut self) -> Result<()> {
        let Some(Event::Change(change)) = self.feed.events.front() else {
            unreachable!("a batch has met it")
        };
        let Decoded::Truncate { relation_ids, .. } = change.decode()? else {
            return Err(malformed());
        };
        let (commit, xid, mut emptied) = (change.at.lsn, change.xid, Vec::new());
        for oid in relation_ids {
            let Some(mirrored) = self.tables.taking(oid, commit).cloned() else { continue };
            if mirrored.shape.is_partitioned {
                self.tables.copy_again(&mirrored.name, "a partition was truncated");
            } else {
                self.tables.hide_until(&mirrored.name, Lsn(commit.0 + 1), None);
                emptied.push(mirrored);
            }
        }
        self.commit_unreadable().await?;
        let empty = |editor: &mut Editor| {
            let tables: Vec<_> = emptied
                .iter()
                .map(|it| editor.table(&it.shape).map(|table| table.id))
                .try_collect()?;
            editor.truncate(&tables);
            Ok(())
        };
        match self.term.alter(Haste::AtOnce, empty).await {
            Ok(()) => emptied.iter().for_each(|it| self.tables.note_truncation(&it.name, xid)),
            Err(error) if error.code != SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE => {
                return Err(error);
            }
            Err(error) => {
                emptied.iter().for_each(|it| self.tables.copy_again(&it.name, &error.message))
            }
        }
        self.feed.consume(1);
        Ok(())
    }

    /// Its tables that are in a certain state, and could be copied.
    pub fn copyable(&self, is_wanted: impl Fn(&Unreadable) -> bool) -> BTreeSet<Arc<str>> {
        let wanted = self
            .tables
            .unreadable
            .iter()
            .filter(|(name, state)| is_wanted(state) && self.published.contains(*name));
        wanted.map(|(name, _)| name.clone()).collect()
    }
}
