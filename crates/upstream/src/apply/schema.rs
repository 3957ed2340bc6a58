//! The applier's changes of the schema: those that the upstream has made, and `TRUNCATE`.
//!
//! Only the renaming of an enum may keep the other tables waiting. So a table that cannot be altered by one entry is copied again instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use pg_walstream::LogicalReplicationMessage as Decoded;
use weir_cluster::{Lsn, Unreadable};
use weir_types::{Result, SqlState};

use super::feed::Event;
use super::probe::Probe;
use super::unpublished::Unpublished;
use super::{Applier, Scope};
use crate::catalog::Shape;
use crate::editor::Editor;
use crate::publication::{self, Extent};
use crate::term::Haste;
use crate::wire::malformed;
use crate::{POSTPONED, enums, is_passing, marks, mirror, unfit, upgrade};

impl Applier {
    /// Probes the upstream, and makes the tables match the schema that the probe saw.
    pub(super) async fn follow_schema(&mut self) -> Result<Probe> {
        let format = self.term.gateway.stream().head().state.format.0;
        if std::mem::replace(&mut self.format, format) != format {
            self.digest = None;
        }
        let time = self.term.gateway.stream().head().entry.time;
        let probe = self.prober.probe(time).await?;
        if self.digest.as_ref() == Some(&self.prober.digest) {
            return Ok(probe);
        }
        self.digest = None;
        let (prober, definition) = (&mut self.prober, &self.term.definition);
        if definition.manages_publication {
            publication::mend(&mut prober.connection, definition, Extent::Urgent).await?;
        }
        // One snapshot gives the shapes and their digest, so it does not matter how often the schema changes.
        let time = self.term.gateway.stream().head().entry.time;
        prober.connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        let (probe, digest) = (prober.probe(time).await?, prober.digest.clone());
        let shapes = Shape::fetch_all(&mut prober.connection, definition).await?;
        prober.connection.query("COMMIT").await?;
        // The stream has no trace of DDL or of a copy's snapshot. An upstream that loses either loses this too.
        prober.commit_nothing().await?;
        let later = prober.probe(self.term.gateway.stream().head().entry.time).await?;
        let is_current = prober.go_back_to(&digest);
        self.reconcile(shapes, &later).await?;
        self.digest = Some(digest);
        Ok(if is_current { later } else { probe })
    }

    /// Makes the tables match `upstream`, which is how they were by the time of `probe`. The changes before that are of no known
    /// shape, so a table that differs is hidden until they have been applied.
    async fn reconcile(&mut self, mut upstream: Vec<Shape>, probe: &Probe) -> Result<()> {
        let is_main = matches!(self.tables.scope, Scope::AllBut(_));
        let fit = upstream.iter().filter(|it| it.obstacle().is_none() && !it.is_unpublished);
        let seen = self.seen.replace(fit.clone().map(Shape::encode).collect());
        self.published = fit.map(Shape::name).collect();
        let mut unsettled = BTreeSet::new();
        self.unpublished = upstream.iter().filter_map(Unpublished::of).collect();
        if is_main {
            upgrade::complete_shapes(&self.term, &upstream, &self.tables).await?;
            unsettled = self.follow_names(&upstream, probe.end).await?;
        }
        let catalog = self.term.editor().await?.catalog().clone();
        let marks =
            catalog.followed_by(self.term.id).map(|(_, it)| Ok((it.name.clone(), Shape::of(it)?)));
        let local = marks.collect::<Result<BTreeMap<_, _>>>()?;
        let names = BTreeSet::from_iter(upstream.iter().map(Shape::name));
        let scope = &self.tables.scope;
        self.tables.unreadable.retain(|name, _| {
            !is_main || !scope.has(name) || local.contains_key(name) || names.contains(name)
        });
        for name in local.keys().filter(|name| !names.contains(*name)) {
            if self.tables.is_followed(name) {
                self.tables.copy_again(name, "it has lost its name");
            }
        }

        let (mut changed, mut new) = (Vec::new(), Vec::new());
        for shape in &mut upstream {
            let (name, old) = (shape.name(), local.get(&shape.name()));
            let is_stopped =
                matches!(self.tables.unreadable.get(&name), Some(Unreadable::Stopped(_)));
            let may_be_mended =
                is_stopped && seen.as_ref().is_some_and(|it| !it.contains(&shape.encode()));
            if let Some(old) = old {
                shape.inherit(
                    old,
                    probe.visible.next_xid,
                    !self.tables.unreadable.contains_key(&name),
                );
            }
            let is_own = self.tables.scope.has(&name) && !unsettled.contains(&name);
            let may_go_on =
                is_main && shape.is_partitioned && old.is_some() && self.tables.is_followed(&name);
            match (shape.obstacle(), old) {
                _ if !is_own => {}
                (Some(obstacle), _) => self.tables.stop(&name, &obstacle),
                _ if shape.is_unpublished && !may_go_on => {
                    self.tables.copy_again(&name, "it is yet to be published")
                }
                _ if may_be_mended => {
                    self.tables.copy_again(&name, "it has changed since it stopped")
                }
                (None, None) if self.tables.is_followed(&name) => {
                    self.tables.copy_again(&name, "it is new")
                }
                _ => {}
            }
            if old.is_none_or(|old| old.encode() != shape.encode()) {
                if is_own && !old.is_some_and(|old| shape.has_stream_of(old)) {
                    self.tables.hide_until(&name, probe.end, None);
                }
                new.extend((is_own && old.is_none()).then(|| shape.clone()));
                changed.push(shape.clone());
            }
        }
        if !changed.is_empty() {
            self.commit_unreadable().await?;
        }
        if is_main {
            self.rename_enums(&upstream).await?;
            self.announce(&new).await?;
        }
        self.evolve_all(&local, &changed, probe.end).await?;
        if is_main { marks::update(&self.term).await } else { Ok(()) }
    }

    /// Takes each table that is still followed from its `local` shape to the `changed` one, if need be by a copy.
    async fn evolve_all(
        &mut self,
        local: &BTreeMap<Arc<str>, Shape>,
        changed: &[Shape],
        end: Lsn,
    ) -> Result<()> {
        for shape in changed {
            let name = shape.name();
            let Some(old) = local.get(&name).filter(|_| self.tables.is_followed(&name)) else {
                continue;
            };
            match self.evolve(old, shape, end).await {
                Ok(()) => {}
                Err(error) if is_passing(&error) => return Err(error),
                Err(error) => self.tables.copy_again(&name, &error.message),
            }
        }
        Ok(())
    }

    /// This waits if a view has stored a label as text, and so must be built again. No copy could do it instead.
    async fn rename_enums(&mut self, shapes: &[Shape]) -> Result<()> {
        let Err(error) =
            self.term.alter(Haste::MayWait, |editor| enums::rename(editor, shapes)).await
        else {
            return Ok(());
        };
        let users = shapes.iter().filter(|shape| shape.enums().next().is_some()).map(Shape::name);
        let waiting = users.filter(|name| self.tables.unreadable.contains_key(name)).collect_vec();
        if is_passing(&error) {
            return Err(error);
        }
        waiting.iter().try_for_each(|name| self.hold_back(name, &error))
    }

    /// Alters a table in place, or fails if it has to be copied.
    async fn evolve(&mut self, old: &Shape, new: &Shape, end: Lsn) -> Result<()> {
        if new.has_stream_of(old) {
            // If a migration is in the way, the old record serves until the next change.
            let haste = if new.has_marks_of(old) { Haste::AtOnce } else { Haste::MayWait };
            let marked = self.term.alter(haste, |it| mirror::mark_as(it, new)).await;
            return marked.err().filter(|it| it.code != POSTPONED).map_or(Ok(()), Err);
        }
        let provisos = new
            .keeps_rows_of(old)
            .ok_or_else(|| unfit("its rows may have changed with its definition"))?;
        let new = &mut new.clone();
        if !provisos.new_partitions.is_empty() {
            let sizes = provisos
                .new_partitions
                .iter()
                .map(|oid| format!("pg_relation_size({oid})"))
                .join(" + ");
            match self.prober.connection.values(&format!("SELECT {sizes}")).await {
                Ok(bytes) if bytes == ["0"] => {}
                Ok(_) => return Err(unfit("it has a new partition with rows")),
                // They count as unpublished until their locks have gone.
                Err(error)
                    if error.code == POSTPONED && matches!(self.tables.scope, Scope::AllBut(_)) =>
                {
                    for part in &mut new.parts {
                        part.is_unpublished |= provisos.new_partitions.contains(&part.oid);
                    }
                    new.is_unpublished = true;
                    self.unpublished.extend(Unpublished::of(new));
                }
                Err(error) => return Err(error),
            }
        }
        self.tables.hide_until(&new.name(), end, provisos.rewritten_by);
        self.commit_unreadable().await?;
        self.term.alter(Haste::AtOnce, |editor| mirror::evolve(editor, old, new)).await?;
        self.tables.remember(old.clone(), end);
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
            Err(error)
                if !matches!(
                    error.code,
                    POSTPONED | SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                ) =>
            {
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
