//! The applier's part in tables that come, go or change their names. Only the subscription's own applier does this.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::time::Instant;
use weir_cluster::{Lsn, Unreadable, UnreadableTables};
use weir_types::{Error, Result};

use super::{Applier, Recorded};
use crate::catalog::Shape;
use crate::editor::Editor;
use crate::pairing::Pairing;
use crate::term::{Haste, superseded};
use crate::{POSTPONED, is_passing, mirror, unfit};

impl Applier {
    /// Drops and renames tables until each has the name of its own in `upstream`, which is as of `end`. Gives the names
    /// for which that cannot be done yet.
    pub(super) async fn follow_names(
        &mut self,
        upstream: &[Shape],
        end: Lsn,
    ) -> Result<BTreeSet<Arc<str>>> {
        let (editor, id) = (self.term.editor().await?, self.term.id);
        let mut pairing = Pairing::new(editor.catalog(), id, upstream)?;
        let mut unsettled = pairing.moving();
        // A copy goes by names, and only a new term is sure to be rid of it.
        if unsettled.iter().any(|name| !self.tables.scope.has(name)) {
            return Err(superseded());
        }
        for orphan in std::mem::take(&mut pairing.orphans) {
            let name = orphan.name();
            if self.tables.scope.has(&name)
                && !self.drop_table(&name).await?
                && unsettled.contains(&name)
            {
                let aside = orphan.named(
                    &orphan.schema,
                    &format!("weir_dropped_{}", editor.table(&orphan)?.id.0),
                );
                pairing.moves.push((orphan, aside));
            }
        }
        // A table whose new name is taken keeps its old one, which another may be waiting for.
        let mut stuck = Vec::<(Arc<str>, Error)>::new();
        while let Some((nth, error)) =
            pairing.moves.iter().enumerate().find_map(|(nth, (_, new))| {
                let waited_for =
                    stuck.iter().find(|(name, _)| *name == new.name()).map(|it| it.1.clone());
                Some((nth, mirror::check_name(&editor, new, id).err().or(waited_for)?))
            })
        {
            let (old, new) = pairing.moves.remove(nth);
            stuck.extend([(old.name(), error.clone()), (new.name(), error)]);
        }
        if let Err(error) = self.rename_tables(&pairing.moves, upstream, end).await {
            stuck.extend(
                pairing.moving().intersection(&unsettled).map(|name| (name.clone(), error.clone())),
            );
        }
        unsettled.clear();
        for (name, error) in stuck {
            self.hold_back(&name, &error)?;
            unsettled.insert(name);
        }
        Ok(unsettled)
    }

    /// Keeps a table from being read or copied, until the `error` that is in its way has passed.
    pub(super) fn hold_back(&mut self, name: &Arc<str>, error: &Error) -> Result<()> {
        self.published.remove(name);
        match error.code {
            _ if is_passing(error) => return Err(error.clone()),
            POSTPONED => self.tables.copy_again(name, &error.message),
            _ => self.tables.stop(name, error),
        }
        Ok(())
    }

    /// The log lists unreadable tables by their names, so the list changes in the same entry.
    async fn rename_tables(
        &mut self,
        moves: &[(Shape, Shape)],
        upstream: &[Shape],
        end: Lsn,
    ) -> Result<()> {
        if moves.is_empty() {
            return Ok(());
        }
        moves.iter().for_each(|(old, _)| self.tables.hide_until(&old.name(), end, None));
        let mut states = self.tables.unreadable.clone();
        let moved =
            moves.iter().filter_map(|(old, new)| Some((new.name(), states.remove(&old.name())?)));
        let mut moved = UnreadableTables::from_iter(moved);
        // A name that passes to a new table is never missing.
        let is_given_up =
            |name| !moved.contains_key(&name) && moves.iter().any(|(old, _)| old.name() == name);
        let successors = Vec::from_iter(upstream.iter().filter(|it| is_given_up(it.name())));
        states.extend(successors.iter().map(|it| (it.name(), Unreadable::Copying)));
        states.append(&mut moved);
        let advance = self.advance((self.position, self.as_of), Some(&states));
        let rename = |editor: &mut Editor| {
            mirror::rename(editor, moves)?;
            successors.iter().for_each(|shape| _ = mirror::announce(editor, shape, self.term.id));
            Ok(())
        };
        self.term.alter_with(advance, Haste::AtOnce, rename).await?;
        self.recorded = Recorded {
            position: self.position,
            unreadable: Some(states.clone()),
            at: Instant::now(),
            changed: self.term.gateway.stream().head().position,
        };
        self.tables.unreadable = states;
        Ok(())
    }

    /// Drops a table that is no longer published. If views depend on it, it stays, and cannot be read. Says whether it has gone.
    async fn drop_table(&mut self, name: &Arc<str>) -> Result<bool> {
        let gone = unfit("the upstream has dropped it, or no longer publishes it")
            .with_hint("Weir drops it too, once no view depends on it.");
        match self.published.contains(name) {
            // Its readers are to wait for the table that takes its name.
            true => drop(self.tables.unreadable.insert(name.clone(), Unreadable::Copying)),
            false => self.tables.stop(name, &gone),
        }
        self.commit_unreadable().await?;
        let sql = format!("DROP TABLE {name}");
        let dropped = self.term.alter(Haste::AtOnce, |editor| editor.run(&sql)).await;
        match &dropped {
            Ok(()) => drop(self.tables.unreadable.remove(name)),
            Err(error) if is_passing(error) => return Err(error.clone()),
            Err(_) => self.tables.stop(name, &gone),
        }
        Ok(dropped.is_ok())
    }

    /// Makes the tables that are `new`, and listed as unreadable. If that fails, their copies will tell why.
    pub(super) async fn announce(&mut self, new: &[Shape]) -> Result<()> {
        let make = |editor: &mut Editor| {
            new.iter().for_each(|shape| _ = mirror::announce(editor, shape, self.term.id));
            Ok(())
        };
        self.term.alter(Haste::AtOnce, make).await.err().filter(is_passing).map_or(Ok(()), Err)
    }
}
