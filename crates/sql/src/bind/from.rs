//! The items of a `FROM` clause.

use std::iter::repeat;
use std::sync::Arc;

use pg_query::protobuf::{RangeFunction, RangeSubselect, RangeVar};
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, Resolver};
use weir_plan::{Object, Plan, Privilege, Table, TableFunction, TableFunctionKind};
use weir_types::{Error, Result, SqlState, Type};

use super::Binder;
use super::collation::Collation;
use super::deferred::Stage;
use super::domain::Declared;
use super::order::Order;
use super::query::Rows;
use super::scope::{Relation, Scope};
use crate::ast::{self, bail, cast, refuse};
use crate::viewpoint::{Named, no_such_relation};

/// Rows to read, and the names of their columns.
pub(super) struct Source {
    pub plan: Plan,
    pub scope: Scope,
    pub order: Order,
}

impl Source {
    /// Rows in no particular order.
    pub fn new(plan: Plan, scope: Scope) -> Source {
        Source { order: Order::arbitrary(0..plan.width()), plan, scope }
    }

    fn of_rows(
        rows: Rows,
        name: &str,
        alias: Option<&pg_query::protobuf::Alias>,
    ) -> Result<Source> {
        let collations = rows.collations();
        let domains = Vec::from_iter(rows.columns.iter().map(|column| column.domain));
        let columns = rows.columns.into_iter().map(|column| (column.name, column.ty));
        let scope = Scope::of(
            Relation::new(name, columns).collated(collations).of_domains(domains).aliased(alias)?,
        );
        Ok(Source { plan: rows.plan, scope, order: rows.order })
    }
}

impl<'a> Binder<'a> {
    /// The product of `items`, after `first` if there is one.
    pub(super) fn product_of(&mut self, first: Option<Source>, items: &[Node]) -> Result<Source> {
        let base = self.scopes.len();
        let mut source = first;
        for item in items {
            source = Some(match source {
                Some(left) => self.cross_join(left, item, base)?,
                None => self.item(item, base)?,
            });
        }
        Ok(source.unwrap_or_else(|| Source::new(Plan::unit(), Scope::default())))
    }

    /// One item. The scopes from `base` on are those of the items before it.
    pub(super) fn item(&mut self, item: &Node, base: usize) -> Result<Source> {
        let mut source = self.bare_item(item, base)?;
        // The rows of a function are never locked.
        if matches!(item.node, Some(NodeEnum::RangeVar(_) | NodeEnum::RangeSubselect(_))) {
            self.note_origins(item, &mut source);
        }
        Ok(source)
    }

    fn bare_item(&mut self, item: &Node, base: usize) -> Result<Source> {
        match ast::node(item)? {
            NodeEnum::RangeVar(relation) => {
                self.named_item(relation).map_err(|error| self.blame(item, error))
            }
            NodeEnum::JoinExpr(join) => self.join(join, base),
            NodeEnum::RangeSubselect(subquery) if subquery.lateral => {
                self.laterally(base, |binder| binder.subquery_item(subquery))
            }
            NodeEnum::RangeSubselect(subquery) => self.subquery_item(subquery),
            NodeEnum::RangeFunction(function) => self.laterally(base, |binder| {
                binder.within(Scope::default(), |binder| binder.function_item(function))
            }),
            NodeEnum::RangeTableSample(_) => Err(Error::unsupported("TABLESAMPLE")),
            _ => Err(Error::unsupported("XMLTABLE or JSON_TABLE")),
        }
    }

    fn laterally<T>(&mut self, base: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        self.scopes[base..].iter_mut().for_each(|scope| scope.hidden = false);
        let result = bind(self);
        self.scopes[base..].iter_mut().for_each(|scope| scope.hidden = true);
        result
    }

    /// The user's relation that a statement changes or maintains.
    pub(super) fn object(&self, relation: &RangeVar) -> Result<&'a Object> {
        match self.lookup(relation).map_err(|error| self.mark(relation.location, error))? {
            Named::Object(object) => Ok(object),
            Named::Reader(..) => bail!(WRONG_OBJECT_TYPE, "\"{}\" is an index", relation.relname),
            Named::System(table) => Err(table.is_read_only()),
        }
    }

    fn lookup(&self, relation: &RangeVar) -> Result<Named<'a>> {
        let found = match self.named(relation) {
            Err(error) if error.code == SqlState::INVALID_SCHEMA_NAME => None,
            found => found?,
        };
        match (found, &*relation.schemaname, &relation.relname) {
            (Some(found), ..) => Ok(found),
            (None, "" | "pg_catalog", name) if name.starts_with("pg_") => {
                Err(Error::unsupported(format!("the relation pg_catalog.{name}")))
            }
            (None, "information_schema", name) => {
                Err(Error::unsupported(format!("the relation information_schema.{name}")))
            }
            _ => self.viewpoint.database().and(Err(no_such_relation(relation))),
        }
    }

    /// The table that a statement writes to. If it names a view, a role that lacks `privilege` on
    /// that is told so first.
    pub(super) fn target(
        &self,
        relation: Option<&RangeVar>,
        privilege: Option<Privilege>,
    ) -> Result<&'a Arc<Table>> {
        let object = self.object(relation.ok_or_else(ast::malformed)?)?;
        if let (Object::View(_), Some(privilege)) = (object, privilege) {
            self.need_first(object.id(), privilege);
        }
        match object {
            Object::Table(table) => {
                self.collations.note_table(table);
                Ok(table)
            }
            Object::View(view) if view.materialized => {
                bail!(WRONG_OBJECT_TYPE, "cannot change materialized view \"{}\"", view.name)
            }
            Object::View(_) => Err(Error::unsupported("writing to a view")),
            other => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", other.name()),
        }
    }

    pub(super) fn named_item(&mut self, relation: &RangeVar) -> Result<Source> {
        let (name, alias) = (&relation.relname, relation.alias.as_ref());
        if relation.schemaname.is_empty()
            && let Some(rows) = self.cte(name)?
        {
            return Source::of_rows(rows, name, alias);
        }
        if let Named::System(table) = self.lookup(relation)? {
            return self.system_item(table, alias);
        }
        let object = self.object(relation)?;
        if let Object::Sequence(sequence) = object {
            return self.sequence_item(sequence, alias);
        }
        if let (true, Object::View(view)) = (self.uses.insert(object.id()), object) {
            crate::ddl::CircleSearch::check(view, self.catalog)?;
        }
        self.note_relation(relation, object.id());
        match object {
            Object::Table(table) => self.table_item(table, relation),
            Object::View(view) => self.view_item(view, alias),
            _ => bail!(WRONG_OBJECT_TYPE, "\"{name}\" is an index"),
        }
    }

    pub(super) fn table_item(&self, table: &Table, relation: &RangeVar) -> Result<Source> {
        self.budget.charge(table.columns.len() / crate::limits::COPIED_NAMES_PER_NODE)?;
        // A table has no key while its own `CREATE TABLE` is being bound.
        let key = self.catalog.index(table.primary).ok_or_else(|| no_such_relation(relation))?;
        let key = key.columns.clone();
        let order = Order::arbitrary(key.iter().copied());
        let key = if self.ignores_keys { Vec::new() } else { key };
        let named =
            Relation { key, ..self.table_relation(table) }.declared_as(relation.alias.as_ref())?;
        let plan = Plan::Table { id: table.id, width: table.columns.len() };
        Ok(Source { plan, scope: Scope::of(named), order })
    }

    fn subquery_item(&mut self, item: &RangeSubselect) -> Result<Source> {
        let rows = self.subselect(ast::required(&item.subquery)?)?;
        Source::of_rows(rows, "", item.alias.as_ref())
    }

    fn function_item(&mut self, item: &RangeFunction) -> Result<Source> {
        refuse(item.is_rowsfrom, "ROWS FROM")?;
        let [function] = &item.functions[..] else { return Err(ast::malformed()) };
        let node = cast!(function, List).items.first().ok_or_else(ast::malformed)?;
        if let Some(source) = self.apart(|it| it.routine_item(node, item))? {
            return Ok(source);
        }
        let name = &self.headings.of(node).to_owned();
        if let Some(query) = super::system::query_for(name, node) {
            let rows = self.query(&query?)?;
            return Source::of_rows(rows, name, item.alias.as_ref());
        }
        let (mut collations, mut check, mut domain) = (Vec::new(), None, None);
        let (kind, args, types, fields) = match self.json_record(node, &item.coldeflist)? {
            Some((objects, fields, test)) => {
                check = test;
                (Some(TableFunctionKind::Unnest), vec![objects], vec![Type::Json], Some(fields))
            }
            None => {
                let (kind, args, types) = self.row_function(node, name, &mut collations)?;
                let fields = super::record::fields(&(Expr::Column(0), types[0].clone()))
                    .filter(|_| types.len() == 1);
                // Only `unnest` hands on the rows that it is given, whose fields may be of domains.
                let is_call = matches!(node.node, Some(NodeEnum::FuncCall(_)));
                let is_plain = (is_call && name != "unnest")
                    || (fields.is_none() && types.len() == 1 && self.is_plain(self.last_domain));
                domain = is_plain.then_some(Declared::Plain);
                if let Some(fields) = &fields {
                    let record = collations.remove(0);
                    refuse(
                        record.is_ascii,
                        "a function's records in which some field has collation \"C\"",
                    )?;
                    for (_, (_, ty)) in fields {
                        collations.push(self.collation_in(&record, ty)?);
                    }
                }
                (kind, args, types, fields)
            }
        };
        for arg in &args {
            self.require_per_row(arg, "functions in FROM")?;
        }
        let mut stage = Stage::new(Plan::unit());
        let mut args = self.realize_all(&mut stage, args)?;
        let (width, ordinality) = (stage.plan.width(), item.ordinality);
        let plan = if let Some(kind) = kind {
            let function = TableFunction { kind, args, ordinality: true };
            let added = width..width + function.width();
            Plan::FlatMap { input: Box::new(stage.plan), function }.select(added)
        } else {
            args.extend(ordinality.then(|| Expr::literal(1)));
            stage.plan.project(args)
        };

        let alias = item.alias.as_ref();
        if let Some(mut fields) = fields {
            let order = kind.map_or_else(Order::default, |_| Order::position(fields.len()));
            let number = (kind.is_some() || ordinality).then_some(Expr::Column(1));
            let plan = crate::algebra::filter(plan, check)
                .project(fields.iter().map(|(_, (expr, _))| expr.clone()).chain(number).collect());
            fields.extend(ordinality.then(|| ("ordinality".to_owned(), (Expr::NULL, Type::Int8))));
            let relation =
                Relation::new(name, fields.into_iter().map(|(name, (_, ty))| (name, ty)))
                    .collated(collations)
                    .of_domains(repeat(domain));
            return Ok(Source { plan, scope: Scope::of(relation.aliased(alias)?), order });
        }
        let order = kind.map_or_else(Order::default, |_| Order::position(types.len()));
        let heading = match alias {
            _ if name.starts_with("json") && name.contains("_array_elements") => "value",
            Some(alias) if types.len() == 1 => &alias.aliasname,
            _ => name,
        };
        let scalar = types.len() == 1 && !ordinality;
        let columns = types.into_iter().map(|ty| (heading.to_owned(), ty));
        let columns = columns.chain(ordinality.then(|| ("ordinality".to_owned(), Type::Int8)));
        let relation = Relation::new(name, columns).collated(collations).of_domains(repeat(domain));
        let relation = Relation { scalar, ..relation };
        Ok(Source { plan, scope: Scope::of(relation.aliased(alias)?), order })
    }

    /// The function that `node` calls, its arguments, and the types of its columns. An ordinary
    /// expression is no function, and its own only argument. Gives the `collations` of those columns too.
    fn row_function(
        &mut self,
        node: &Node,
        name: &str,
        collations: &mut Vec<Collation>,
    ) -> Result<(Option<TableFunctionKind>, Vec<Expr>, Vec<Type>)> {
        if let NodeEnum::FuncCall(call) = ast::node(node)?
            && name == "unnest"
            && call.args.len() > 1
        {
            let args = call.args.iter().map(|arg| self.column_value(arg));
            let arrays: Vec<_>;
            (arrays, *collations) = args.collect::<Result<_>>()?;
            let (arrays, types): (_, Vec<Type>) =
                arrays.into_iter().map(Resolver::only_elements).unzip();
            let Some(types) = types.iter().map(|ty| ty.element().cloned()).collect() else {
                bail!(UNDEFINED_FUNCTION, "every argument of unnest must be an array");
            };
            return Ok((Some(TableFunctionKind::Unnest), arrays, types));
        }
        let (value, collation) = self.column_value(node)?;
        let (value, ty) = self.resolver.settle(value)?;
        collations.push(collation);
        Ok(match self.as_set_function(&value) {
            Some((kind, args)) => (Some(kind), args, vec![ty]),
            None => (None, vec![value], vec![ty]),
        })
    }
}
