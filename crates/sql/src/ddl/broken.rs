//! Constraints and indexes that an earlier release has let some rows break.
//!
//! Only their user knows which row is the wrong one, so all rows stay. The rule is marked as *broken* instead. It goes on binding
//! new rows, no plan or restore relies on it, and it is [reported](Catalog::warnings) until it has been validated.

use std::sync::Arc;

use pg_query::protobuf::ReindexStmt;
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, quote_ident};
use weir_plan::{Catalog, Check, Constraint, Definition, Domain, Index, Object, ObjectId, Table};
use weir_types::{Result, TableId};

use super::Advise;
use super::dependents::views_above;
use super::editor::{Editor, choose_name};
use crate::bind::{self, Text};
use crate::viewpoint::{Named, Viewpoint};

/// Something that a catalog says of every row of a table.
#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "most are constraints")]
pub enum Rule {
    /// It meets this constraint.
    Constraint(Constraint),
    /// No expression of this index fails for it, if the index covers it.
    Computable(Arc<Index>),
}

impl Rule {
    /// Those of `table` that its rows can be tested against. They are stored by their primary key, so that one holds.
    pub fn all_of(table: &Table, catalog: &Catalog) -> Vec<Rule> {
        let primary = catalog.primary_key(table);
        let constraints = Constraint::of(table, catalog).into_iter().filter(|it| match it {
            Constraint::NotNull(_, column) => !primary.columns.contains(column),
            Constraint::Check(_, check) => !check.expr.uses_now() && !check.expr.is_volatile(),
            Constraint::ForeignKey(..) => true,
            Constraint::Unique(index) => index.id != primary.id,
        });
        let indexes = catalog.indexes_of(table.id).iter().filter(|index| {
            !index.implicit && !index.clauses.is_broken && fallible(index, table).next().is_some()
        });
        constraints.map(Rule::Constraint).chain(indexes.cloned().map(Rule::Computable)).collect()
    }

    /// The name of its constraint, its index, or for `NOT NULL` its column of `table`.
    pub fn name<'a>(&'a self, table: &'a Table) -> &'a str {
        match self {
            Rule::Constraint(Constraint::NotNull(_, column)) => &table.columns[*column].name,
            Rule::Constraint(Constraint::Check(_, check)) => {
                check.domain.as_ref().unwrap_or(&check.name)
            }
            Rule::Constraint(Constraint::ForeignKey(_, key)) => &key.name,
            Rule::Constraint(Constraint::Unique(index)) | Rule::Computable(index) => &index.name,
        }
    }

    /// What it asks of one row of `table`, if it is about no others. NULL passes.
    pub fn condition(&self, table: &Table) -> Option<Expr> {
        Some(match self {
            Rule::Constraint(Constraint::NotNull(_, column)) => !Expr::Column(*column).is_null(),
            Rule::Constraint(Constraint::Check(_, check)) => check.expr.clone(),
            Rule::Constraint(_) => return None,
            Rule::Computable(index) => Expr::and(fallible(index, table).map(|(column, value)| {
                let tests = index.predicate().cloned().into_iter();
                let may_be_gap = Expr::and(tests.chain([Expr::Column(column).is_null()]));
                Expr::when(may_be_gap, value.clone().is_null(), Expr::TRUE)
            })),
        })
    }
}

/// The expressions of `index` that can fail, each with the column that holds it.
fn fallible<'a>(index: &Index, table: &'a Table) -> impl Iterator<Item = (usize, &'a Expr)> {
    table.generated_columns().filter(|&(column, value)| {
        table.columns[column].hidden && index.columns.contains(&column) && !value.takes_any_value()
    })
}

/// `catalog`, with these `rules` marked as broken. They may be those of a slightly older catalog.
pub fn mark_broken(catalog: &Catalog, rules: &[Rule], advise: Advise) -> Result<Catalog> {
    let mut editor = Editor::new(catalog, 0, advise);
    rules.iter().try_for_each(|rule| editor.mark_broken(rule))?;
    editor.copy_domain_checks().map(|()| editor.catalog)
}

/// The broken indexes that a `REINDEX` is about. For any other it has nothing to do.
pub(crate) fn to_reindex(reindex: &ReindexStmt, viewpoint: &Viewpoint) -> Vec<Arc<Index>> {
    let named = reindex.relation.as_ref().and_then(|name| viewpoint.find(name).ok()?);
    let indexes = match named {
        Some(Named::Object(Object::Index(index))) => std::slice::from_ref(index),
        Some(Named::Object(Object::Table(table))) => viewpoint.catalog.indexes_of(table.id),
        _ => &[],
    };
    indexes.iter().filter(|index| index.clauses.is_broken).cloned().collect()
}

impl Editor {
    /// To its migration a unique key is then a new one, which the rows are checked against.
    pub(super) fn reindex(&mut self, reindex: &ReindexStmt) -> Result<()> {
        self.subject(reindex.relation.as_ref())?;
        for mut index in
            to_reindex(reindex, &self.viewpoint()).into_iter().map(Arc::unwrap_or_clone)
        {
            if fallible(&index, &self.table(index.table)).next().is_some() {
                self.rewrite(index.table);
            }
            index.clauses.is_broken = false;
            self.put(index);
        }
        Ok(())
    }

    fn mark_broken(&mut self, rule: &Rule) -> Result<()> {
        match rule {
            Rule::Constraint(it) if self.catalog.table(it.table()).is_none() => {}
            Rule::Constraint(Constraint::NotNull(id, column)) => {
                self.mark_not_null(*id, *column)?
            }
            Rule::Constraint(Constraint::Check(id, check)) if check.name.is_empty() => {
                let mut columns = check.expr.columns().into_iter();
                columns.try_for_each(|column| self.mark_domain_not_null(*id, column))?;
            }
            Rule::Constraint(Constraint::Check(id, check)) => self.mark_check(*id, check),
            Rule::Constraint(Constraint::ForeignKey(id, broken)) => self.edit_table(*id, |table| {
                for key in table
                    .foreign_keys
                    .iter_mut()
                    .filter(|it| it.ordinal == broken.ordinal && it.columns == broken.columns)
                {
                    (key.not_valid, key.is_broken) = (true, true);
                }
            }),
            Rule::Constraint(Constraint::Unique(index)) => self.mark_index(index),
            Rule::Computable(index) => {
                self.mark_index(index);
                // They may have been reading the expression from its column.
                let views = views_above(&self.catalog, ObjectId::Table(index.table))?;
                self.change_beneath(&views, false, |_| Ok(()))?;
            }
        }
        Ok(())
    }

    fn mark_index(&mut self, broken: &Index) {
        let mut indexes = self.catalog.indexes_of(broken.table).iter();
        if let Some(index) = indexes.find(|it| it.storage() == broken.storage() && !it.implicit) {
            let mut index = Index::clone(index);
            index.clauses.is_broken = true;
            self.put(index);
        }
    }

    fn mark_check(&mut self, id: TableId, broken: &Check) {
        let mark = |check: &mut Check| (check.not_valid, check.is_broken) = (true, true);
        self.edit_table(id, |table| {
            let own = table.checks.iter_mut().filter(|it| it.domain.is_none() && !it.not_valid);
            own.filter(|it| it.expr == broken.expr).for_each(mark);
        });
        for (number, column) in self.table(id).visible_columns() {
            let Some(old) = column.domain.and_then(|id| self.catalog.domain(id)) else { continue };
            let mut domain = Domain::clone(old);
            let valid = domain.checks.iter_mut().filter(|it| !it.not_valid);
            valid.filter(|it| it.expr.map_columns(|_| number) == broken.expr).for_each(mark);
            if domain != **old {
                self.put(domain);
            }
        }
    }

    /// `NOT NULL` cannot be `NOT VALID`, so a check takes its place.
    fn mark_not_null(&mut self, id: TableId, number: usize) -> Result<()> {
        let table = self.table(id);
        let column = &table.columns[number];
        if !column.not_null {
            return Ok(());
        }
        let test = not_null_test(&quote_ident(&column.name))?;
        let bound = bind::check(Text::New(&test, &self.zone, &self.path), &table, &self.catalog)?;
        let parts = [&*table.name, &column.name];
        let name = choose_name(&parts, "not_null", |name| self.has_constraint(&table, name));
        self.edit_table(id, |table| {
            table.columns[number].not_null = false;
            table.checks.push(broken_check(name, bound));
        });
        Ok(())
    }

    /// Likewise for the `NOT NULL` of the domain of a column.
    fn mark_domain_not_null(&mut self, id: TableId, column: usize) -> Result<()> {
        let domain = self.table(id).columns[column].domain.and_then(|id| self.catalog.domain(id));
        let Some(domain) = domain.filter(|it| it.base.not_null) else { return Ok(()) };
        let (mut domain, test) = (Domain::clone(domain), not_null_test("VALUE")?);
        let text = Text::New(&test, &self.zone, &self.path);
        let bound = bind::domain_check(text, &domain.base, &self.catalog)?;
        let is_taken = |name: &str| domain.checks.iter().any(|it| it.name == name);
        let name = choose_name(&[&*domain.name], "not_null", is_taken);
        domain.base.not_null = false;
        domain.checks.push(broken_check(name, bound));
        domain.checks.sort_by(|a, b| a.name.cmp(&b.name));
        self.put(domain);
        Ok(())
    }
}

fn not_null_test(value: &str) -> Result<Node> {
    let select = crate::parse::query(&format!("SELECT {value} IS NOT NULL"))?;
    Ok(Node { node: Some(NodeEnum::SelectStmt(Box::new(select))) })
}

fn broken_check(name: String, (expr, definition): (Expr, Definition)) -> Check {
    Check { name, definition, not_valid: true, is_broken: true, ..Check::of(expr) }
}
