//! Tables that take their columns from elsewhere: `CREATE TABLE ... (LIKE ...)` and `CREATE TABLE AS`.

use std::collections::BTreeMap;

use pg_query::protobuf::{CreateTableAsStmt, TableLikeClause};
use weir_expr::Expr;
use weir_plan::{
    Check, Column, Definition, Edit, Fill, FillSource, Generated, Index, Object, ObjectId,
    OutputColumn, Partial, Privilege, Query, Sequence,
};
use weir_types::{DomainId, IndexId, Result, TableId, fuel};

use super::editor::{Editor, index_name_parts, name_parts, wrong_kind};
use super::storage;
use super::table::{check_column_type, check_width, duplicate_column};
use super::temporary::check_valid;
use crate::ast::{self, bail};

/// The bits of `INCLUDING`, as the parser sets them.
const COMMENTS: u32 = 1;
const CONSTRAINTS: u32 = 1 << 2;
const DEFAULTS: u32 = 1 << 3;
const GENERATED: u32 = 1 << 4;
const IDENTITY: u32 = 1 << 5;
const INDEXES: u32 = 1 << 6;

/// The query of `CREATE TABLE AS`, with what its table keeps of it beyond names and types.
#[derive(Debug)]
pub(crate) struct TableQuery {
    pub query: Query,
    /// That of each of its columns.
    pub domains: Vec<Option<DomainId>>,
    pub default_collation: weir_plan::DefaultCollation,
}

/// A table whose columns have been copied to a new one.
pub(super) struct Likeness {
    model: TableId,
    table: TableId,
    /// Where each column of the model has gone.
    places: BTreeMap<usize, usize>,
}

impl Likeness {
    /// An expression on the model's row, as one on the new table's.
    fn moved(&self, expr: &Expr, definition: &Definition) -> Result<(Expr, Definition)> {
        check_valid(expr)?;
        let mut definition = definition.clone();
        for names in
            definition.vocabulary.iter_mut().filter(|it| it.of == ObjectId::Table(self.model))
        {
            let mut columns = vec![None; self.places.values().max().map_or(0, |last| last + 1)];
            for (&from, &to) in &self.places {
                columns[to] = names.columns.get(from).cloned().flatten();
            }
            (names.of, names.columns) = (ObjectId::Table(self.table), columns);
        }
        Ok((expr.map_columns(|column| self.places[&column]), definition))
    }

    fn generated(&self, old: &Generated) -> Result<Generated> {
        let (expr, definition) = self.moved(&old.expr, &old.definition)?;
        Ok(Generated { expr, definition })
    }
}

impl Editor {
    /// Appends the columns of `like` to a new table. Gives the model if its indexes are wanted too.
    pub(super) fn add_like(
        &mut self,
        id: TableId,
        like: &TableLikeClause,
    ) -> Result<Option<Likeness>> {
        // The new table must not hide a model of the same name that is later on the path.
        let new = self.table(id);
        self.remove(ObjectId::Table(id));
        let model = self.relation(like.relation.as_ref())?;
        self.put(Edit::Put(Object::Table(new)));
        self.require(Privilege::Select, model.id())?;
        let model = match model {
            Object::Table(model) => model,
            Object::View(view) => {
                return self.add_outputs(id, &view.query.columns, &[]).map(|()| None);
            }
            other => return Err(wrong_kind(other.name(), "table or view")),
        };
        super::integrity::check_reads_no_dropped_column(&model, &self.catalog)?;
        if model.default_collation != Default::default() {
            self.edit_table(id, |table| {
                table.default_collation.clone_from(&model.default_collation)
            });
        }
        let includes = |what: u32| like.options & what != 0;
        let places =
            model.visible_columns().map(|(number, _)| number).zip(self.table(id).columns.len()..);
        let likeness = Likeness { model: model.id, table: id, places: places.collect() };
        for (number, old) in model.visible_columns() {
            let mut column = Column {
                precision: old.precision,
                not_null: old.not_null,
                comment: old.comment.clone().filter(|_| includes(COMMENTS)),
                generated: old
                    .generated
                    .as_ref()
                    .filter(|_| includes(GENERATED))
                    .map(|it| likeness.generated(it))
                    .transpose()?,
                is_ascii: old.is_ascii,
                foreign: old.foreign.clone(),
                domain: old.domain,
                ..Column::new(&old.name, old.ty.clone())
            };
            match self.identity_sequence(&model, number) {
                Some(sequence) if includes(IDENTITY) => {
                    let own = self.generate((id, likeness.places[&number]), &mut column, &[])?;
                    let Sequence { id, name, belongs, owner, .. } = own;
                    self.put(Sequence { id, name, belongs, owner, restart: None, ..sequence });
                    column.identity = old.identity;
                }
                None if includes(DEFAULTS) => {
                    old.default.iter().try_for_each(check_valid)?;
                    column.default.clone_from(&old.default);
                    column.default_definition.clone_from(&old.default_definition);
                }
                _ => {}
            }
            self.push_column(id, column)?;
        }
        for check in model.own_checks().filter(|_| includes(CONSTRAINTS)) {
            self.check_constraint_name(&self.table(id), &check.name)?;
            let (expr, definition) = likeness.moved(&check.expr, &check.definition)?;
            let check = Check {
                comment: None,
                name: check.name.clone(),
                expr,
                definition,
                not_valid: false,
                is_broken: false,
                domain: None,
            };
            self.edit_table(id, |table| table.checks.push(check));
        }
        Ok(includes(INDEXES).then_some(likeness))
    }

    /// Gives a new table the keys and indexes of its model.
    pub(super) fn add_indexes_like(&mut self, mut likeness: Likeness) -> Result<()> {
        let (model, id) = (self.table(likeness.model), likeness.table);
        for (number, column) in model.columns.iter().enumerate().filter(|(_, it)| it.hidden) {
            if let Some(held) = &column.generated {
                let place = self.add_holder(id, likeness.generated(held)?, column.ty.clone())?;
                likeness.places.insert(number, place);
            }
        }
        for old in self.catalog.indexes_of(model.id).to_vec().into_iter().filter(|it| !it.implicit)
        {
            fuel::check_stop()?;
            let (table, is_primary) = (self.table(id), old.id == model.primary);
            let mut new = Index { table: id, heir_of: None, ..Index::clone(&old) };
            new.clauses.first_oid = None;
            new.clauses.is_broken = false;
            for column in new.columns.iter_mut().chain(new.clauses.columns_mut()) {
                *column = likeness.places[column];
            }
            if let Some(Partial { predicate, definition, sieve, .. }) = &mut new.partial {
                (*predicate, *definition) = likeness.moved(predicate, definition)?;
                if !sieve.is_open() {
                    *sieve = weir_plan::Sieve::of(predicate);
                }
            }
            let schema = table.belongs.schema;
            let named_after = [&new.columns[..], &new.clauses.included].concat();
            let parts = index_name_parts(&name_parts(&table, &named_after));
            (new.id, new.name) = match (is_primary, old.constraint) {
                (true, _) => {
                    (self.primary_key_id(&table)?, self.choose_name(schema, &parts[..1], "pkey"))
                }
                (_, true) => (IndexId(self.fresh_id()), self.choose_name(schema, &parts, "key")),
                (_, false) => (IndexId(self.fresh_id()), self.choose_name(schema, &parts, "idx")),
            };
            self.put(new);
        }
        Ok(())
    }

    /// `CREATE TABLE AS`, whose `query` was bound with its statement.
    pub(super) fn create_table_as(
        &mut self,
        create: &CreateTableAsStmt,
        TableQuery { query, domains, default_collation }: &TableQuery,
    ) -> Result<Option<Fill>> {
        let into = ast::required(&create.into)?;
        storage::check_place(&into.table_space_name, &into.access_method)?;
        let Some(id) = self.begin_table(into.rel.as_ref(), &into.options, create.if_not_exists)?
        else {
            return Ok(None);
        };
        self.set_commit_action(id, into.on_commit())?;
        self.edit_table(id, |table| table.default_collation.clone_from(default_collation));
        self.add_outputs(id, &query.columns, &ast::names(&into.col_names)?)?;
        let precision = |id: &DomainId| self.catalog.domain(*id)?.base.precision;
        let precisions = Vec::from_iter(domains.iter().map(|it| it.as_ref().and_then(precision)));
        self.edit_table(id, |table| {
            for (column, (domain, precision)) in
                table.columns.iter_mut().zip(domains.iter().zip(precisions))
            {
                (column.domain, column.precision) = (*domain, precision);
            }
        });
        self.add_row_id(id, self.table(id).primary)?;
        let row = (0..query.columns.len()).map(Expr::Column).chain([Expr::NULL]).collect();
        let source = FillSource::Query(Box::new(query.clone()));
        Ok((!into.skip_data).then_some(Fill { table: id, source, row, inherited: Vec::new() }))
    }

    /// Appends a column for each of a query's. The first few may be given other `names`.
    fn add_outputs(&mut self, id: TableId, outputs: &[OutputColumn], names: &[&str]) -> Result<()> {
        if names.len() > outputs.len() {
            bail!(SYNTAX_ERROR, "too many column names were specified");
        }
        outputs.iter().enumerate().try_for_each(
            |(number, OutputColumn { name, ty, is_ascii, foreign, .. })| {
                let name = names.get(number).copied().unwrap_or(name);
                let column = Column::new(name, check_column_type(ty.clone())?);
                self.push_column(
                    id,
                    Column { is_ascii: *is_ascii, foreign: foreign.clone(), ..column },
                )
            },
        )
    }

    fn push_column(&mut self, id: TableId, column: Column) -> Result<()> {
        fuel::check_stop()?;
        if self.table(id).column_named(&column.name).is_some() {
            return Err(duplicate_column(&column.name));
        }
        self.edit_table(id, |table| table.columns.push(column));
        check_width(&self.table(id))
    }
}
