//! Rewriting a table, as far as the catalog goes.
//!
//! The parts of a statement edit the table where it is, and note which of them change its rows. If any
//! did, the table then gives way to a successor with new ids, to which all that named it is pointed. The
//! [`Fill`] says how the successor's rows follow from the old ones. Columns keep their numbers.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{
    Catalog, Column, Constraint, Definition, Edit, Fill, FillSource, ForeignKey, Index, ObjectId,
    Returns, Role, Routine, RoutineBody, Sequence, Table, View,
};
use weir_types::{IndexId, Result, TableId, Type, Value};

use super::dependents::views_above;
use super::editor::Editor;

/// A table whose rows the statement changes.
pub(super) struct Rewrite {
    pub table: TableId,
    /// The new values of some columns, from the row as it was before the statement.
    values: BTreeMap<usize, Expr>,
}

/// The ids of a table and its indexes, with those of their successors.
struct Succession {
    old: TableId,
    new: TableId,
    indexes: BTreeMap<IndexId, IndexId>,
}

impl Editor {
    /// Notes that every row of `table` must be stored again.
    pub(super) fn rewrite(&mut self, table: TableId) -> &mut Rewrite {
        let rewrite = self.rewrite.get_or_insert(Rewrite { table, values: BTreeMap::new() });
        assert_eq!(rewrite.table, table, "a statement rewrites one table");
        rewrite
    }

    /// The same, with a new `value` in one column.
    pub(super) fn rewrite_column(&mut self, (table, number): (TableId, usize), value: Expr) {
        self.rewrite(table).values.insert(number, value);
    }

    /// PostgreSQL casts the old values of a generated column whose type changes, where Weir has them `computed` again. So
    /// the rewrite fails at a row for which those differ.
    pub(super) fn require_same_values(
        &mut self,
        (table, number): (TableId, usize),
        computed: &Expr,
    ) -> Result<()> {
        // Equal values can differ in how they are written, as `1.5` and `1.50` do.
        let (ty, text) =
            (self.table(table).columns[number].ty.clone(), Column::new("", Type::Text));
        let spelled = |value| {
            crate::bind::computed::assigned((value, ty.clone()), &text, &self.zone, &self.catalog)
        };
        let spelling = spelled(Expr::Column(0))?;
        let values = &mut self.rewrite(table).values;
        let cast = values.remove(&number).unwrap_or(Expr::Column(number));
        let error = weir_types::Error::unsupported(
            "a new type for a generated column that would give it other values",
        )
        .with_hint("Drop the column, and add it again.");
        let [old, new] = [&cast, computed].map(|it| spelling.substitute(std::slice::from_ref(it)));
        values.insert(number, Expr::when(old.not_distinct(new), cast, Expr::Fail(error)));
        Ok(())
    }

    /// Replaces the table that is to be rewritten, if it was there `before` the statement.
    pub(super) fn finish_rewrite(&mut self, before: &Catalog) -> Result<Option<Fill>> {
        let Some(Rewrite { table: old, mut values }) = self.rewrite.take() else { return Ok(None) };
        let Some(width) = before.table(old).map(|it| it.published_width()) else { return Ok(None) };
        let mut table = Table::clone(&self.table(old));
        table.columns.truncate(table.published_width());
        while table.columns.pop_if(|it| it.hidden && it.is_vacant()).is_some() {}
        let mut row = Vec::new();
        for (number, column) in table.columns.iter_mut().enumerate() {
            let missing = std::mem::replace(&mut column.missing, Value::Null);
            row.push(match values.remove(&number) {
                // A generated column's is computed only to see whether it fails.
                Some(value) if number < width && !column.is_vacant() && !column.hidden => value,
                _ if column.is_vacant() || column.generated.is_some() => Expr::NULL,
                Some(value) => value,
                None if number < width => Expr::Column(number),
                None => Expr::Literal(missing),
            });
        }
        let new = self.replace_table(table)?;
        let mut fill =
            Fill { table: new, source: FillSource::Table(old), row, inherited: Vec::new() };
        fill.inherited = inherited(&fill, old, (before, &self.catalog));
        Ok(Some(fill))
    }

    /// Puts `table` in the catalog under a new id, which it gives, and takes away what has its present id.
    pub(super) fn replace_table(&mut self, mut table: Table) -> Result<TableId> {
        let (old, new) = (table.id, TableId(self.fresh_id()));
        table.first_id.get_or_insert(old);
        self.remove_stored_above(old, None)?;
        // Views and foreign keys will ask again for the indexes that Weir made.
        let mut kept = self.catalog.indexes_of(old).to_vec();
        kept.retain(|index| !index.implicit || index.id == table.primary);
        let indexes = kept.iter().map(|index| (index.id, IndexId(self.fresh_id()))).collect();
        self.put(table);
        let edits = Succession { old, new, indexes }.edits(&self.catalog);
        self.catalog.apply(&edits);
        self.successors.push((old, new));
        self.take_up_copy();
        for key in &self.table(new).foreign_keys {
            self.index_references(new, &key.columns)?;
        }
        let views = views_above(&self.catalog, ObjectId::Table(new))?;
        self.change_beneath(&views, true, |_| Ok(()))?;
        Ok(new)
    }
}

impl Succession {
    fn edits(&self, catalog: &Catalog) -> Vec<Edit> {
        let mut edits = vec![Edit::Remove(ObjectId::Table(self.old))];
        for old in catalog.indexes_of(self.old) {
            edits.push(Edit::Remove(ObjectId::Index(old.id)));
            let Some(&id) = self.indexes.get(&old.id) else { continue };
            let mut new = Index { table: self.new, heir_of: None, ..old.with_id(id) };
            // Every row is tested on its way in.
            new.clauses.is_broken = false;
            new.partial.iter_mut().for_each(|it| self.redirect_names(&mut it.definition));
            edits.push(new.into());
        }
        edits.extend(changed(catalog.tables(), |it| self.redirect_table(it)).map(Edit::from));
        edits.extend(changed(catalog.views(), |it| self.redirect_view(it)).map(Edit::from));
        edits.extend(changed(catalog.sequences(), |it| self.redirect_owner(it)).map(Edit::from));
        edits.extend(changed(catalog.routines(), |it| self.redirect_routine(it)).map(Edit::from));
        let roles = changed(catalog.roles().iter(), |it| self.redirect_grants(it));
        edits.extend(roles.map(Arc::new).map(Edit::PutRole));
        edits
    }

    fn successor(&self, id: ObjectId) -> ObjectId {
        if id == ObjectId::Table(self.old) { ObjectId::Table(self.new) } else { id }
    }

    fn redirect_names(&self, definition: &mut Definition) {
        definition.all_names_mut().for_each(|names| names.of = self.successor(names.of));
    }

    fn redirect_table(&self, table: &mut Table) {
        if table.id == self.old {
            table.id = self.new;
        }
        let references = table.foreign_keys.iter_mut().map(|key| &mut key.references);
        for index in references.chain([&mut table.primary]) {
            *index = self.indexes.get(index).copied().unwrap_or(*index);
        }
        table.checks.iter_mut().for_each(|it| self.redirect_names(&mut it.definition));
        for column in &mut table.columns {
            column.default_definition.iter_mut().for_each(|it| self.redirect_names(it));
            column.generated.iter_mut().for_each(|it| self.redirect_names(&mut it.definition));
        }
    }

    fn redirect_view(&self, view: &mut View) {
        self.redirect_names(&mut view.definition);
        view.uses.iter_mut().for_each(|used| *used = self.successor(*used));
    }

    fn redirect_routine(&self, routine: &mut Routine) {
        if let RoutineBody::Standard(definition) = &mut routine.body {
            self.redirect_names(definition);
        }
        if let Returns::RowOf(relation) = &mut routine.returns {
            *relation = self.successor(*relation);
        }
    }

    fn redirect_owner(&self, sequence: &mut Sequence) {
        if let Some((table, _)) = sequence.owner.as_mut().filter(|(table, _)| *table == self.old) {
            *table = self.new;
        }
    }

    fn redirect_grants(&self, role: &mut Role) {
        role.grants = role.grants.iter().map(|&(on, what)| (self.successor(on), what)).collect();
    }
}

/// What `edit` makes of each of `objects` that it changes.
fn changed<'a, T: Clone + PartialEq + 'a>(
    objects: impl Iterator<Item = &'a Arc<T>>,
    edit: impl Fn(&mut T),
) -> impl Iterator<Item = T> {
    objects.filter_map(move |old| {
        let mut new = T::clone(old);
        edit(&mut new);
        (new != **old).then_some(new)
    })
}

/// The constraints on and to the successor of `old` that were there `before`, and whose columns keep their values.
fn inherited(fill: &Fill, old: TableId, (before, after): (&Catalog, &Catalog)) -> Vec<Constraint> {
    let earlier = |table: TableId| if table == fill.table { old } else { table };
    let referent = |key: &ForeignKey, catalog: &Catalog| {
        let index = catalog.index(key.references).expect("a foreign key has a referent");
        (index.table, index.columns.clone())
    };
    let is_inherited = |constraint: &Constraint| {
        let id = constraint.table();
        let Some(table) = before.table(earlier(id)) else { return false };
        let held = match constraint {
            Constraint::Check(_, check) => {
                id == fill.table
                    && table.checks.iter().any(|it| !it.not_valid && it.expr == check.expr)
            }
            Constraint::ForeignKey(_, key) => {
                let (parent, columns) = referent(key, after);
                let is_same = |it: &ForeignKey| {
                    it.columns == key.columns
                        && referent(it, before) == (earlier(parent), columns.clone())
                };
                [id, parent].contains(&fill.table)
                    && fill.keeps(parent, &columns)
                    && table
                        .foreign_keys
                        .iter()
                        .any(|it| !it.not_valid && !it.has_skipped && is_same(it))
            }
            Constraint::NotNull(..) | Constraint::Unique(_) => false,
        };
        held && fill.keeps(id, &constraint.columns())
    };
    after.tables().flat_map(|table| Constraint::of(table, after)).filter(is_inherited).collect()
}
