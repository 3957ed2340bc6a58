//! Schema changes that have been staged, and that nobody else sees yet.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_cluster::{ClusterState, MigrationId, WaitingStatement};
use weir_exec::advise;
use weir_log::Step;
use weir_plan::{
    Catalog, Constraint, Edit, Fill, Ids, Index, Object, ObjectId, Reader, Relations, RoleId,
    SearchPath, Sequence, View,
};
use weir_sql::ddl::{Applied, Ddl, OldRows};
use weir_sql::{Bound, Environment, Needs, Statement};
use weir_types::datetime::Zone;
use weir_types::{Error, Notice, ReaderId, Result, SqlState, TableId, panics};

use crate::follow::concurrent_change;
use crate::schema::footprint::Footprint;
use crate::schema::heirs::Heirs;
use crate::schema::phases::{difference, with_places_of, written};

/// A DDL statement, and who asks for it.
#[derive(Clone)]
pub struct Request {
    /// The statement.
    pub ddl: Ddl,
    /// Who sent it.
    pub role: RoleId,
    /// The privileges that it takes.
    pub needs: Needs,
    /// What another worker can make it from, if it may be left to the cluster.
    pub statement: Option<WaitingStatement>,
}

/// The longest statement that every node keeps while it waits.
const MAX_WAITING_BYTES: usize = 256 << 10;

impl Environment for WaitingSession<'_> {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }

    fn path(&self) -> weir_plan::SearchPath {
        self.0.path.clone()
    }

    fn zone(&self) -> Zone {
        self.0.zone.clone()
    }
}

/// As much of its session as a DDL statement goes by.
struct WaitingSession<'a>(&'a WaitingStatement);

impl Request {
    /// The same, as a statement with this `text`, from a session in `zone` that has bound it to `catalog`.
    pub fn with_text(self, text: &str, zone: &Zone, catalog: &Catalog) -> Request {
        // The text of one about a role may have a password.
        let is_kept = text.len() <= MAX_WAITING_BYTES
            && !self.ddl.tag().ends_with("ROLE")
            && !self.ddl.is_restore();
        let mut path = self.ddl.path().clone();
        if check_temporary_schema(&self.ddl, &path, catalog).is_err() {
            // Its session has claimed one and rolled that back, so there is none to lose.
            path.temporary = None;
        }
        let statement = || WaitingStatement { text: text.to_owned(), zone: zone.clone(), path };
        Request { statement: is_kept.then(statement), ..self }
    }

    /// The request that a `statement` in the log stands for.
    pub fn of(statement: &WaitingStatement, catalog: &Catalog) -> Result<Request> {
        let parsed = weir_sql::parse(&statement.text)?.pop().unwrap_or_default();
        let session = WaitingSession(statement);
        match panics::contain(|| weir_sql::bind(&parsed, catalog, &[], &session))? {
            Bound { statement: Statement::Ddl(ddl), needs, .. } => {
                check_temporary_schema(&ddl, &statement.path, catalog)?;
                Ok(Request { ddl, role: statement.path.role, needs, statement: None })
            }
            _ => Err(Error::unsupported("waiting for a statement that changes no schema")),
        }
    }

    /// Fails unless `catalog` allows it.
    pub fn authorize(&self, catalog: &Catalog) -> Result<()> {
        if let Some(statement) = &self.statement {
            check_temporary_schema(&self.ddl, &statement.path, catalog)?;
        }
        self.needs.check(self.role, catalog)
    }
}

/// A statement may outlive its session's temporary tables, and must not then take lasting ones of the same names for them.
fn check_temporary_schema(ddl: &Ddl, path: &SearchPath, catalog: &Catalog) -> Result<()> {
    let is_gone = |name: &str| catalog.namespaces().named(Some(path.database), name).is_none();
    if !ddl.is_temporary() && path.temporary.as_deref().is_some_and(is_gone) {
        let message = "the session's temporary tables were dropped while its statement waited";
        return Err(Error::new(SqlState::INVALID_SCHEMA_NAME, message));
    }
    Ok(())
}

/// The catalog that some DDL statements lead to.
#[derive(Clone)]
pub struct Draft {
    origin: Arc<Step>,
    base: Arc<Catalog>,
    catalog: Arc<Catalog>,
    /// Where the ids end that nobody else will use.
    reserved: Ids,
    /// The new constraints that its transaction has checked itself, or that a backup vouches for.
    settled: Vec<Constraint>,
    /// The tables that it has read for those and not recorded as reads, since it had not written to them.
    pub scanned: Vec<TableId>,
    /// Its transaction's statements, which must still be allowed at the commit.
    requests: Vec<Request>,
    /// What those statements have done and relied on, each in its turn.
    footprint: Footprint,
    /// Those of them that were skipped, as by `IF EXISTS`, each with the edits that came before it.
    skipped: Vec<Arc<(Ddl, Vec<Edit>)>>,
    /// The rows that its last statement's table lacks. Until it has them, the draft cannot be used.
    fill: Option<Arc<Fill>>,
    /// The tables that have been filled for it.
    shadows: Vec<ShadowLease>,
    /// Whether it brings back a backup, with any faults that the schema of that has.
    is_restore: bool,
    /// Whether it [mends](Self::mend) what an earlier release has left.
    is_mend: bool,
    /// Whether each statement has checked the new bounds of its sequences, and keeps others from drawing since.
    pub has_checked_bounds: bool,
}

/// Keeps a table that has been filled from being swept away, for as long as some draft names it.
#[derive(Clone)]
pub struct ShadowLease {
    /// The running migration that it belongs to.
    pub migration: MigrationId,
    /// All that was declared for it.
    pub objects: Vec<ObjectId>,
    /// The migration is abandoned once this is dropped.
    pub hold: Arc<dyn Send + Sync>,
}

/// Whether `ddl` did nothing when it made `after` of `before`.
fn is_skipped(ddl: &Ddl, before: &Catalog, after: &Catalog) -> bool {
    // The edit of a grant shows which object it was about only if it made a difference.
    let is_grant = matches!(ddl.tag(), "GRANT" | "REVOKE");
    written(before, after).is_empty()
        || (is_grant
            && before.roles() == after.roles()
            && before.namespaces() == after.namespaces())
}

/// The catalog without what running migrations have declared.
pub fn published(state: &ClusterState) -> Arc<Catalog> {
    let mut catalog = state.catalog.clone();
    let undos = state.migrations.values().map(|running| &running.migration.undo);
    for undo in undos.filter(|undo| !undo.is_empty()) {
        Arc::make_mut(&mut catalog).apply(undo);
    }
    catalog
}

impl Draft {
    /// No changes yet to the catalog at `origin`.
    pub fn new(origin: &Arc<Step>) -> Draft {
        let base = published(&origin.state);
        let (catalog, reserved, origin) = (base.clone(), base.ids(), origin.outline());
        let (settled, scanned, requests, footprint, skipped, fill, shadows) = Default::default();
        Draft {
            origin,
            base,
            catalog,
            reserved,
            settled,
            scanned,
            requests,
            footprint,
            skipped,
            fill,
            shadows,
            is_restore: false,
            is_mend: false,
            has_checked_bounds: false,
        }
    }

    /// What is left to do of a running migration at `origin`.
    pub fn publication(origin: &Arc<Step>, id: MigrationId) -> Option<Draft> {
        let mut draft = Draft::new(origin);
        Arc::make_mut(&mut draft.catalog)
            .apply(&origin.state.migrations.get(&id)?.migration.publish);
        Some(draft)
    }

    /// Adds a statement that runs at the time `now`, unless it fails.
    pub fn stage(&mut self, ddl: &Ddl, now: i64) -> Result<Vec<Notice>> {
        let mut ddl = ddl.clone().in_format(self.origin.state.format);
        ddl.reuse.spare_indexes = self.origin.state.spare_indexes().collect();
        ddl.reuse.spread_indexes = self.origin.state.spread_indexes.clone();
        let Applied { catalog, notices, fill } = ddl.apply(&self.catalog, now, advise)?;
        self.fill = fill.map(Arc::new);
        if ddl.is_restore() {
            self.is_restore = true;
            let added = Constraint::added(&self.catalog, &catalog).into_iter();
            self.settled.extend(added.filter(|added| matches!(added, Constraint::Check(..))));
        }
        self.catalog = Arc::new(catalog);
        Ok(notices)
    }

    /// Fails unless its catalog may be logged. Each statement has been checked, so a fault comes of meeting another change.
    pub(crate) fn check_integrity(&self) -> Result<()> {
        let state = &self.origin.state;
        let mut equating = self.catalog.indexes().filter(|it| it.clauses.equates_nulls);
        if equating.any(|index| index.is_exclusive() && state.spreads_nulls(index)) {
            return Err(concurrent_change().with_detail("An index has its NULLs in all shards."));
        }
        if self.is_restore {
            return Ok(());
        }
        weir_sql::ddl::check_integrity(&self.base, &self.catalog)
            .map_err(|fault| concurrent_change().with_detail(fault.message.clone()))
    }

    /// The rows that its last statement's table must be given before it can be used.
    pub fn fill(&self) -> Option<&Fill> {
        self.fill.as_deref()
    }

    /// The migrations that have filled its tables, which its commit must end.
    pub fn fills(&self) -> impl Iterator<Item = MigrationId> {
        self.shadows.iter().map(|it| it.migration)
    }

    /// Whether the statement that made `after` of `before` does the same to this draft, which is `before` at a later
    /// step. The objects of its `shadow` have been declared meanwhile.
    pub fn takes_filled(&self, (before, after): (&Draft, &Draft), shadow: &[ObjectId]) -> bool {
        let (ours, mut theirs) =
            (written(&before.catalog, &after.catalog), difference(&before.catalog, &self.catalog));
        // What Weir has removed by itself may be what the statement removes too.
        theirs.retain(|edit| match edit {
            Edit::Put(object) => !shadow.contains(&object.id()),
            Edit::Remove(id) => {
                !(ours.contains(edit)
                    && before
                        .catalog
                        .object(*id)
                        .is_some_and(|it| is_auxiliary(it, &before.catalog)))
            }
            _ => true,
        });
        Footprint::can_follow(&ours, &theirs, &before.catalog)
    }

    /// This draft with that statement, whose table has been filled as `shadow`. Fails unless it [takes](Self::takes_filled) it.
    pub fn with_filled(
        &self,
        (before, after): (&Draft, &Draft),
        shadow: ShadowLease,
        inherited: &[Constraint],
    ) -> Result<Draft> {
        if !self.takes_filled((before, after), &shadow.objects) {
            return Err(concurrent_change());
        }
        let (mut next, ours) = (self.clone(), written(&before.catalog, &after.catalog));
        Arc::make_mut(&mut next.catalog).apply_from(&before.catalog, &ours);
        // The statement may have reserved ids since this draft's step.
        if next.catalog.ids() > next.reserved {
            next.use_ids(after.catalog.ids(), 0);
        }
        next.remember(after.requests.last().expect("it has the statement").clone(), &self.catalog);
        next.settled.extend_from_slice(inherited);
        next.shadows.push(shadow);
        Ok(next)
    }

    /// Has the views that the statement between `before` and `after` changes forget the reads that they have learned since.
    pub fn unlearn(&mut self, (before, after): (&Draft, &Draft)) {
        let learned = |old: &&Arc<View>| {
            let later = self.catalog.object(ObjectId::View(old.id)).cloned();
            after.catalog.view(old.id) != Some(old)
                && later.is_some_and(|it| is_learned(&Edit::Put(it), &before.catalog))
        };
        let views = before.catalog.views().filter(learned).cloned();
        self.edit(&Vec::from_iter(views.map(Object::View).map(Edit::Put)));
    }

    /// Whether the log has set aside every id that it uses.
    pub fn has_reserved_its_ids(&self) -> bool {
        self.catalog.ids() <= self.reserved
    }

    /// Has later statements take their ids from `ids`, of which `count` are reserved.
    pub fn use_ids(&mut self, ids: Ids, count: u32) {
        self.reserved = ids.skip(count);
        Arc::make_mut(&mut self.catalog).apply(&[Edit::Take(ids)]);
    }

    /// The same, but with no ids left. Those that came next may have been used by statements that are
    /// now rolled back, and what the session knows of those objects must not pass to others.
    pub fn without_spare_ids(&self) -> Draft {
        Draft { reserved: self.catalog.ids(), ..self.clone() }
    }

    /// Notes a statement of its transaction, which has just been staged on the catalog `before`.
    pub fn remember(&mut self, request: Request, before: &Catalog) {
        self.footprint.add(&written(before, &self.catalog), &self.base);
        if is_skipped(&request.ddl, before, &self.catalog) {
            self.skipped.push(Arc::new((request.ddl.clone(), written(&self.base, before))));
        }
        self.requests.push(request);
    }

    /// Its transaction's statements.
    pub fn requests(&self) -> &[Request] {
        &self.requests
    }

    /// The same as another worker can make them, unless one cannot be kept in the log.
    pub fn statements(&self) -> Option<Vec<WaitingStatement>> {
        let all: Option<Vec<_>> = self.requests.iter().map(|it| it.statement.clone()).collect();
        all.filter(|all| all.iter().map(|it| it.text.len()).sum::<usize>() <= MAX_WAITING_BYTES)
    }

    /// Whether its edits show all that its statements relied on. They do not if one was skipped, or did
    /// something that a later one undid.
    pub(crate) fn is_shown_by_its_edits(&self) -> bool {
        let shown = Footprint::of(&written(&self.base, &self.catalog), &self.base);
        self.skipped.is_empty() && shown.covers(&self.footprint, &self.base)
    }

    /// Whether to move it past another change, some of its statements may have to be bound again.
    pub fn has_skipped(&self) -> bool {
        !self.skipped.is_empty()
    }

    /// Fails unless the statements that its edits do not show would come to the same at `step`.
    pub(crate) fn check_unshown(&self, step: &Step) -> Result<()> {
        if self.is_shown_by_its_edits() {
            return Ok(());
        }
        let latest = published(&step.state);
        let (mut changes, heirs) =
            (difference(&self.base, &latest), Heirs::between(&self.base, &latest));
        changes.retain(|edit| !heirs.explain(edit));
        if changes.iter().all(|edit| is_learned(edit, &self.base)) {
            return Ok(());
        }
        let theirs = Footprint::of(&changes, &self.base);
        let is_still_skipped = |(ddl, earlier): &(Ddl, Vec<Edit>)| {
            let (mut before, mut earlier) = (Catalog::clone(&latest), earlier.clone());
            heirs.redirect(&mut earlier, &step.state.catalog);
            if !Footprint::of(&earlier, &self.base).follows(&theirs) {
                return false;
            }
            before.apply_from(&self.base, &earlier);
            ddl.apply(&before, 0, advise)
                .is_ok_and(|after| is_skipped(ddl, &before, &after.catalog))
        };
        // Whether the edits that remain can do with the heirs is found when they are merged.
        let ours = self.footprint.clone().without_need_of(heirs.replaced());
        let holds = ours.follows(&theirs) && self.skipped.iter().all(|it| is_still_skipped(it));
        if holds { Ok(()) } else { Err(concurrent_change()) }
    }

    /// The locks that its publication takes.
    pub fn locks_to_publish(&self) -> Relations {
        Relations::changed(&self.base, &self.catalog)
    }

    /// The locks that its transaction holds until then, against other changes of the schema.
    pub fn locks_to_stage(&self) -> Relations {
        self.footprint.locks(&self.base)
    }

    /// Whether it only gives a view what Weir has [learned](Self::learn) that it needs.
    pub fn is_learned(&self) -> bool {
        let edits = difference(&self.base, &self.catalog);
        let is_swept = |edit: &Edit| match edit {
            Edit::Remove(id) => {
                self.base.object(*id).is_some_and(|it| is_auxiliary(it, &self.base))
            }
            _ => false,
        };
        !edits.is_empty() && edits.iter().all(|it| is_learned(it, &self.base) || is_swept(it))
    }

    /// Whether it makes a sequence.
    pub fn makes_a_sequence(&self) -> bool {
        let mut objects = self.catalog.objects().map(Object::id);
        objects.any(|id| matches!(id, ObjectId::Sequence(_)) && self.base.object(id).is_none())
    }

    /// Whether it restarts or narrows a sequence that others can draw from, who must then wait for its commit.
    pub fn stops_draws(&self) -> bool {
        self.catalog.sequences().any(|new| {
            self.base
                .sequence(new.id)
                .is_some_and(|old| old.restart != new.restart || new.narrows(old))
        })
    }

    /// The new definitions of the sequences that it gives narrower bounds.
    pub fn narrowed_sequences(&self) -> impl Iterator<Item = &Arc<Sequence>> {
        let sequences = self.catalog.sequences();
        sequences.filter(|new| self.base.sequence(new.id).is_some_and(|old| new.narrows(old)))
    }

    /// Notes that the old rows have been found to meet `constraint`.
    pub fn settle(&mut self, constraint: Constraint) {
        self.settled.push(constraint);
    }

    /// The same changes to the catalog at a later `step`. Fails if others have since made a change that
    /// would not have come out the same in the other order, or have taken away the right to make these.
    pub fn merged_into(&self, step: &Arc<Step>) -> Result<Draft> {
        assert!(self.has_reserved_its_ids());
        // The others have gone by roles or grants of its own.
        let mut allowed = self.requests.iter().filter(|it| it.authorize(&self.base).is_ok());
        allowed.try_for_each(|request| request.authorize(&step.state.catalog))?;
        let mut merged = Draft {
            settled: self.settled.clone(),
            is_restore: self.is_restore,
            has_checked_bounds: self.has_checked_bounds,
            ..Draft::new(step)
        };
        let mut ours = written(&self.base, &self.catalog);
        let mut theirs = difference(&self.base, &merged.base);
        let heirs = Heirs::between(&self.base, &merged.base);
        heirs.redirect(&mut ours, &step.state.catalog);
        theirs.retain(|edit| !heirs.explain(edit));
        // A view has relied on no row of its tables, and what Weir makes for it is built only at the commit.
        let is_of_view = |edit: &Edit| match edit {
            Edit::Put(Object::View(_)) => true,
            Edit::Put(Object::Index(index)) if !index.replaces.is_empty() => false,
            Edit::Put(new) => {
                self.base.object(new.id()).is_none() && is_auxiliary(new, &self.catalog)
            }
            _ => false,
        };
        let others = Vec::from_iter(ours.iter().filter(|it| !is_of_view(it)).cloned());
        if others.len() < ours.len() && Footprint::can_follow(&others, &theirs, &self.base) {
            theirs.retain(|edit| !heirs.renew(edit));
        }
        if !Footprint::can_follow(&ours, &theirs, &self.base) {
            if !theirs.iter().all(|edit| is_learned(edit, &self.base)) {
                return Err(concurrent_change());
            }
            // What Weir has made for itself gives way. It will be learned again if it is still of use.
            ours.splice(0..0, difference(&merged.base, &self.base));
        }
        // A migration that has failed meanwhile may have left places, and plans count on a table never getting narrower.
        for edit in &mut ours {
            if let Edit::Put(Object::Table(table)) = edit
                && let Some(latest) = merged.base.table(table.id)
            {
                *table = Arc::new(with_places_of(table, latest));
            }
        }
        Arc::make_mut(&mut merged.catalog).apply_from(&self.base, &ours);
        Ok(merged)
    }

    /// What its statements would have made at a later `step`, for their transaction to go on from. `None` if
    /// that is not sure to be the same.
    pub fn moved_to(&self, step: &Arc<Step>) -> Option<Draft> {
        // Its next ids must come after those that it has.
        (self.catalog.ids() <= step.state.catalog.ids()).then_some(())?;
        self.check_unshown(step).ok()?;
        let Draft { origin, base, catalog, reserved, .. } = self.merged_into(step).ok()?;
        Some(Draft { origin, base, catalog, reserved, ..self.clone() })
    }

    /// Adds changes that no statement stands for.
    pub fn edit(&mut self, edits: &[Edit]) {
        Arc::make_mut(&mut self.catalog).apply(edits);
    }

    /// Goes on to `mended`, which rights what an earlier release has left in its catalog. No constraint is new, so none is
    /// checked, and the limit on the schema's size does not stand in its way.
    pub fn mend(&mut self, mended: Catalog) {
        (self.catalog, self.is_mend) = (Arc::new(mended), true);
        self.settled = Constraint::added(&self.base, &self.catalog);
    }

    /// Whether it has done that.
    pub fn is_mend(&self) -> bool {
        self.is_mend
    }

    /// Gives `tables` new indexes.
    pub fn renew(&mut self, tables: &[TableId], rows: OldRows) {
        self.catalog = Arc::new(weir_sql::ddl::renew(&self.catalog, tables, rows));
    }

    /// Puts `table` in place of one that differs only in what it is [marked](weir_plan::Foreign) with.
    pub fn remark(&mut self, table: weir_plan::Table) -> Result<()> {
        self.catalog = Arc::new(weir_sql::ddl::remark(&self.catalog, table, advise)?);
        Ok(())
    }

    /// Has the views of some columns of `table` read their `heirs` instead, as far as they can.
    pub fn pass_columns(&mut self, table: TableId, heirs: &[(usize, usize)]) -> Result<()> {
        self.catalog = Arc::new(weir_sql::ddl::pass_columns(&self.catalog, table, heirs, advise)?);
        Ok(())
    }

    /// Gives `reader` what it needs for `read`, and says whether there was anything to give.
    pub fn learn(&mut self, reader: ReaderId, read: &weir_plan::LearnedRead) -> Result<bool> {
        let learned = weir_sql::ddl::learn(&self.catalog, reader, read, advise)?;
        Ok(learned.map(|catalog| self.catalog = Arc::new(catalog)).is_some())
    }

    /// The catalog as it will be. Its version means nothing.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// What committing it would take, for `EXPLAIN`: the indexes to backfill and the new readers.
    pub fn work(&self) -> (Vec<&Index>, Vec<&Reader>) {
        let indexes = self.catalog.indexes().filter(|index| self.base.index(index.id).is_none());
        (indexes.map(Arc::as_ref).collect(), self.new_readers().collect())
    }

    /// The running migrations that are making something which `drop` would remove.
    pub fn cancelled_by(&self, drop: &Ddl) -> Vec<MigrationId> {
        let cancels = |publish: &[Edit]| {
            let mut future = Catalog::clone(&self.base);
            future.apply(publish);
            let Ok(Applied { catalog: after, .. }) = drop.apply(&future, 0, advise) else {
                return false;
            };
            let others: BTreeSet<_> = names(&self.base).chain(names(&after)).collect();
            names(&future).any(|name| !others.contains(&name))
        };
        let running = self.origin.state.migrations.iter();
        running.filter(|(_, m)| cancels(&m.migration.publish)).map(|(&id, _)| id).collect()
    }

    /// The step at which it was begun.
    pub fn origin(&self) -> &Step {
        &self.origin
    }

    /// The catalog as it was, without what running migrations have declared.
    pub fn base(&self) -> &Catalog {
        &self.base
    }

    /// The id that it gets if it is declared on its origin.
    pub fn migration_id(&self) -> MigrationId {
        MigrationId::declared_on(self.origin.state.catalog.version())
    }

    /// The constraints that it adds, and that old rows have yet to be checked against.
    pub(crate) fn unchecked_constraints(&self) -> Vec<Constraint> {
        let mut added = self.unsettled_constraints();
        added.retain(|constraint| !constraint.holds_by_default(&self.base, &self.catalog));
        added
    }

    /// The constraints that it adds, but for those that its transaction has checked itself.
    pub fn unsettled_constraints(&self) -> Vec<Constraint> {
        let mut added = Constraint::added(&self.base, &self.catalog);
        let settled = Constraint::requirements(&self.settled);
        added.retain(|new| !settled.contains(&new.requirement()));
        added
    }

    pub(crate) fn new_readers(&self) -> impl Iterator<Item = &Reader> {
        let readers = self.catalog.views().flat_map(|view| &view.readers);
        readers.filter(|reader| self.base.reader(reader.id).is_none())
    }
}

/// Whether `edit` only adds to `base` what a [learned read](Draft::learn) needs.
fn is_learned(edit: &Edit, base: &Catalog) -> bool {
    let Edit::Put(object) = edit else { return false };
    let unlearned = |view: &View| {
        let plain = |reader: &Reader| Reader { learned: vec![], indexes: vec![], ..reader.clone() };
        View { readers: view.readers.iter().map(plain).collect(), ..view.clone() }
    };
    match (base.object(object.id()), object) {
        (None, Object::Index(index)) => index.implicit || base.table(index.table).is_none(),
        (None, Object::Table(table)) => table.derivation.is_some(),
        (Some(Object::View(old)), Object::View(new)) => unlearned(old) == unlearned(new),
        _ => false,
    }
}

/// Whether Weir made `object` for itself.
fn is_auxiliary(object: &Object, catalog: &Catalog) -> bool {
    let is_stored = |id| catalog.table(id).is_some_and(|table| table.derivation.is_some());
    match object {
        Object::Index(index) => index.implicit || is_stored(index.table),
        Object::Table(table) => is_stored(table.id),
        _ => false,
    }
}

/// The name of every relation, indexes on views included.
fn names(catalog: &Catalog) -> impl Iterator<Item = (weir_plan::NamespaceId, &str)> {
    let readers = catalog.views().flat_map(|view| {
        view.readers
            .iter()
            .filter_map(|reader| Some((view.belongs.schema, reader.name.as_deref()?)))
    });
    catalog.objects().map(|it| (catalog.belonging(it).schema, it.name())).chain(readers)
}
