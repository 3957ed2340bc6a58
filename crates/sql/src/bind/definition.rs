//! Definitions: the queries of views, and the expressions of defaults, checks and index predicates.
//!
//! The names in a definition are resolved once, when it is made, and its [`Definition`] records
//! what each stood for. It is typed again when a column that it reads is widened or a view beneath
//! it is replaced, and for a session in another time zone. It then sees only the recorded names. So
//! `*` has the same columns, an alias list renames the same ones, and no newcomer can capture a name.

use pg_query::protobuf::{
    Alias, LimitOption, RangeVar, ResTarget, ScanToken, SelectStmt, SetOperation, Token, a_const,
};
use pg_query::{DeparseOptions, Node, NodeEnum};
use weir_expr::Expr;
use weir_plan::{
    Catalog, Column, Definition, Names, Object, ObjectId, Plan, Query, SearchPath, Table, View,
};
use weir_types::datetime::Zone;
use weir_types::{Error, Result, SqlState, Type, fuel};

use super::Binder;
use super::collation::Collation;
use super::domain::Declared;
use super::foreign::Refusals;
use super::from::Source;
use super::order::{Order, Origin};
use super::scope::{Field, Relation, Scope};
use crate::ast::{self, bail, cast};
use crate::viewpoint::{Named, Viewpoint};

/// The text of a definition.
#[derive(Clone, Copy)]
pub(crate) enum Text<'a> {
    /// Part of the statement at hand, whose session has this zone and this path.
    New(&'a Node, &'a Zone, &'a SearchPath),
    /// Another way to write a kept one, which is bound only to see whether it means the same.
    Trial(&'a Node, &'a Zone, &'a SearchPath),
    /// What the catalog has kept.
    Kept(&'a Definition),
}

/// A view's query, and what it depends on.
pub(crate) struct ViewQuery {
    pub query: Query,
    pub key_origins: Vec<Origin>,
    /// The tables and views that its text names, which the optimized plan may no longer show.
    pub uses: Vec<ObjectId>,
    /// The plan that it would have, if its query only fails, since that goes by something that Weir [lacks](super::foreign).
    pub withheld: Option<Plan>,
}

/// A column's `DEFAULT`.
pub(crate) fn default(
    text: Text,
    column: &Column,
    catalog: &Catalog,
) -> Result<(Expr, Definition)> {
    Binder::for_text(text, catalog).define(text, |binder, node| binder.default(node, column))
}

/// Whether an expression is only a string, whose type comes from where it is put.
pub(crate) fn is_untyped(definition: &Definition) -> Result<bool> {
    let select = NodeEnum::SelectStmt(Box::new(crate::parse::query(&definition.sql)?));
    let select = Node { node: Some(select) };
    Ok(matches!(ast::node(expression(&select)?)?, NodeEnum::AConst(constant)
        if matches!(constant.val, Some(a_const::Val::Sval(_)))))
}

/// A `CHECK` on the rows of `table`.
pub(crate) fn check(text: Text, table: &Table, catalog: &Catalog) -> Result<(Expr, Definition)> {
    Binder::for_text(text, catalog).define(text, |binder, node| {
        binder.row_condition(node, table, "CHECK", "check constraints")
    })
}

/// The `WHERE` of an index on `table`.
pub(crate) fn predicate(
    text: Text,
    table: &Table,
    catalog: &Catalog,
) -> Result<(Expr, Definition)> {
    let (condition, definition) = Binder::for_text(text, catalog)
        .define(text, |binder, node| {
            binder.row_condition(node, table, "WHERE", "index predicates")
        })?;
    if !super::computed::is_immutable(&condition, &definition) {
        bail!(INVALID_OBJECT_DEFINITION, "functions in index predicate must be marked IMMUTABLE");
    }
    Ok((condition, definition))
}

/// A view's query. Plain views that it names are inlined, and materialized ones are not.
pub(crate) fn view(
    text: Text,
    materialized: bool,
    catalog: &Catalog,
) -> Result<(ViewQuery, Definition)> {
    Binder::for_text(text, catalog)
        .define(text, |binder, node| binder.view_query(node, materialized))
}

/// The query of a view that `statement` makes, with a text that is sure to mean the same.
///
/// Writing a tree back as text is not exact: it drops the quotes of a window's name, for one. The
/// query is then kept in the statement's own words, which are less tidy.
pub(crate) fn new_view(
    (node, statement): (&Node, &str),
    (zone, path): (&Zone, &SearchPath),
    materialized: bool,
    catalog: &Catalog,
) -> Result<(ViewQuery, Definition)> {
    let (bound, mut definition) = view(Text::New(node, zone, path), materialized, catalog)?;
    if let Some(column) = bound.query.columns.iter().find(|column| column.ty.has_record()) {
        bail!(INVALID_TABLE_DEFINITION, "column \"{}\" has pseudo-type {}", column.name, column.ty);
    }
    let again = |definition: &Definition| view(Text::Kept(definition), materialized, catalog);
    if !again(&definition).is_ok_and(|(again, _)| again.query == bound.query) {
        definition.sql = query_as_written(statement)?;
        again(&definition)?;
    }
    Ok((bound, definition))
}

/// What follows the `AS` of a `CREATE VIEW`, on one line, and with its names as the catalog spells them.
fn query_as_written(statement: &str) -> Result<String> {
    let mut tokens = pg_query::scan_tokens(statement).map_err(|_| ast::malformed())?;
    tokens.retain(|it| !matches!(it.token(), Token::SqlComment | Token::CComment | Token::Ascii59));
    if let [.., with, data] = &tokens[..]
        && (with.token(), data.token()) == (Token::With, Token::DataP)
    {
        tokens.truncate(tokens.len() - 2);
    }
    // After a dot or an equals sign, even a reserved word is a name.
    let is_start = |pair: &[ScanToken]| {
        pair[1].token() == Token::As && !matches!(pair[0].token(), Token::Ascii46 | Token::Ascii61)
    };
    let start = tokens.windows(2).position(is_start).ok_or_else(ast::malformed)? + 2;
    let words = tokens[start..].iter().map(|token| {
        let word = &statement[token.start as usize..token.end as usize];
        let is_bare = token.keyword_kind > 0 || token.token() == Token::Ident;
        match token.token() {
            // Whoever asks what a definition relies on looks for this word, in capitals.
            Token::Natural => word.to_ascii_uppercase(),
            _ if is_bare && !word.starts_with('"') => word.to_ascii_lowercase(),
            _ => word.to_owned(),
        }
    });
    Ok(Vec::from_iter(words).join(" "))
}

impl<'a> Binder<'a> {
    /// A binder for `text`, which computes in the zone that the text was written in.
    pub(super) fn for_text(text: Text<'a>, catalog: &'a Catalog) -> Binder<'a> {
        let mut binder = Binder::new(catalog, None);
        let zone = match text {
            Text::New(_, zone, path) | Text::Trial(_, zone, path) => {
                if matches!(text, Text::Trial(..)) {
                    binder.refusals = Refusals::Ignored;
                }
                binder.viewpoint = Viewpoint::new(catalog, path.clone());
                zone
            }
            Text::Kept(definition) => {
                binder.vocabulary = Some(&definition.vocabulary);
                binder.refusals = Refusals::kept();
                binder.inlined_before = &definition.inlined;
                binder.resolver.enums.as_written =
                    super::enums::as_written(&definition.vocabulary, catalog);
                &definition.zone
            }
        };
        (binder.resolver.zone, binder.resolver.literal_zone) = (zone.clone(), Some(zone.clone()));
        binder.resolver.is_definition = true;
        binder
    }

    /// The same, to find what a kept `text` means, even if Weir would [refuse](super::foreign) to run it.
    pub(super) fn for_meaning(text: Text<'a>, catalog: &'a Catalog) -> Binder<'a> {
        Binder { refusals: Refusals::Ignored, ..Binder::for_text(text, catalog) }
    }

    /// Binds `text` by `bind`, and gives what is to be kept of it.
    pub(super) fn define<T>(
        &mut self,
        text: Text,
        bind: impl FnOnce(&mut Self, &Node) -> Result<T>,
    ) -> Result<(T, Definition)> {
        fuel::check_stop()?;
        match text {
            Text::New(node, zone, _) | Text::Trial(node, zone, _) => {
                let bound = bind(self, node)?;

                let definition = Definition {
                    sql: write(node)?,
                    vocabulary: self.names_used(),
                    inlined: self.inlined.values().cloned().collect(),
                    zone: zone.clone(),
                    takes_whole_rows: self.takes_whole_rows.get(),
                    uses_session: self.reads_settings,
                    uses_zone: self.follows_formats(),
                };
                Ok((bound, definition))
            }
            Text::Kept(kept) => {
                let select = NodeEnum::SelectStmt(Box::new(crate::parse::query(&kept.sql)?));
                let bound = bind(self, &Node { node: Some(select) })?;
                let definition = Definition {
                    uses_zone: self.follows_formats(),
                    inlined: self.inlined.values().cloned().collect(),
                    uses_session: self.reads_settings,
                    takes_whole_rows: kept.takes_whole_rows
                        || !kept.inlined.is_empty() && self.takes_whole_rows.get(),
                    ..kept.clone()
                };
                Ok((bound, definition))
            }
        }
    }

    /// Whether the text that has just been bound depends on the time zone, or is to follow its reader's `IntervalStyle`.
    fn follows_formats(&self) -> bool {
        let resolver = &self.resolver;
        resolver.used_zone || self.may_lack_session && resolver.used_interval_style
    }

    /// What the text that has just been bound names, as those things are called now.
    pub(super) fn names_used(&mut self) -> Vec<Names> {
        self.mentions.extend(self.resolver.enums.used.iter().map(|&id| ObjectId::Enum(id)));
        let named = self.uses.union(&self.mentions).filter_map(|&id| self.catalog.object(id));
        named.map(|object| names(object, &self.viewpoint)).collect()
    }

    pub(super) fn view_query(&mut self, node: &Node, materialized: bool) -> Result<ViewQuery> {
        self.may_lack_session = !materialized;
        let mut rows = self.query(cast!(node, SelectStmt))?;
        if let Some(known) = self.collations.for_second_attempt() {
            self.collations = known;
            rows = self.query(cast!(node, SelectStmt))?;
        }
        ast::refuse(self.locking, "FOR UPDATE or FOR SHARE in a view")?;
        // Like a table, a materialized view spends nothing on an order that nobody wrote.
        let (order, mut key_origins) = match materialized {
            true => (rows.order.written(), Vec::new()),
            false => (rows.order.all(), rows.order.origins()),
        };
        let mut query = self.sorted_query(rows, order)?;
        // Columns that have gone do no harm if they were only passed along, and are now pruned.
        let mut lost = None;
        for expr in query.plan.operators().flat_map(Plan::exprs) {
            expr.visit(&mut |node| match node {
                Expr::Fail(error) if error.code == SqlState::UNDEFINED_COLUMN => lost = Some(error),
                _ => {}
            });
        }
        if let Some(error) = lost {
            return Err(error.clone());
        }
        let withheld = self.refusals.take().map(|refusal| {
            (query.order, key_origins) = Default::default();
            std::mem::replace(&mut query.plan, Plan::failing(query.columns.len(), refusal))
        });
        Ok(ViewQuery { query, key_origins, uses: self.all_uses().into_iter().collect(), withheld })
    }

    pub(super) fn default(&mut self, node: &Node, column: &Column) -> Result<Expr> {
        let node = expression(node)?;
        self.may_lack_session = true;
        let value = self.within(Scope::default(), |binder| binder.expr(node)).map_err(|error| {
            if error.code != SqlState::UNDEFINED_COLUMN {
                return error;
            }
            let message = "cannot use column reference in DEFAULT expression";
            Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        })?;
        self.require_simple(&value.0, "DEFAULT expressions")?;
        if matches!((&value.1, &column.ty), (Type::Int4 | Type::Numeric(_), Type::Numeric(_))) {
            // Not folded, so that the catalogs show the number as it was written.
            return Ok(self.assign((Expr::Column(0), value.1), column)?.substitute(&[value.0]));
        }
        self.assign(value, column)
    }

    /// A condition on one row of `table`. Errors call it `clause`, or one of `kind`.
    fn row_condition(
        &mut self,
        node: &Node,
        table: &Table,
        clause: &str,
        kind: &str,
    ) -> Result<Expr> {
        let (node, scope) = (expression(node)?, self.scope_of_row(table));
        let condition = self.within(scope, |binder| binder.condition(node, clause))?;
        self.require_simple(&condition, kind)?;
        Ok(condition)
    }

    /// What an expression that `table` is to keep can name.
    pub(super) fn scope_of_row(&mut self, table: &Table) -> Scope {
        self.mentions.insert(ObjectId::Table(table.id));
        // An index changes no answer, and a subscription judges its generated columns and its constraints by itself.
        if table.followed.is_some() {
            self.refusals = Refusals::Ignored;
        }
        Scope::of(self.table_relation(table))
    }

    /// The rows of `view`. A plain one, too, is a leaf until the plan around it has been optimized.
    pub(super) fn view_item(&mut self, view: &'a View, alias: Option<&Alias>) -> Result<Source> {
        self.check_populated(view)?;
        self.check_prints_names(view)?;
        self.note_tables_under(view);
        let (width, mut order) = if view.materialized {
            // A view's rows end with what it only sorts by. If that changes, the views above are bound again.
            let Query { plan, order, .. } = &view.query;
            (plan.width(), Order::new(order.iter().copied(), Origin::ViewClause))
        } else {
            self.load_plain_view(view)?;
            let (query, order) = &self.plain_views[&view.id];
            self.budget.note_view(view.id, &query.plan);
            (query.plan.width(), order.clone())
        };
        let (mut plan, columns) = (Plan::View { id: view.id, width }, &view.query.columns);
        let relation = match self.known_names(ObjectId::View(view.id)) {
            None => {
                let collations = columns.iter().map(Collation::of_output);
                let columns = columns.iter().map(|c| (c.name.clone(), c.ty.clone()));
                let schema = self.viewpoint.name_of(view.belongs.schema).to_owned();
                let domains = (0..).map(|column| Some(Declared::InView(view.id, column)));
                Relation {
                    schema,
                    ..Relation::new(&view.name, columns).collated(collations).of_domains(domains)
                }
            }
            // A view that has been replaced may have its columns in another order, or lack some.
            Some(known) => {
                let (mut fields, mut lost) = (Vec::new(), Vec::new());
                for name in known.columns.iter().flatten() {
                    let found = columns.iter().position(|column| column.name == *name);
                    let ty = found.map_or(Type::Text, |column| columns[column].ty.clone());
                    let column = found.unwrap_or_else(|| {
                        lost.push(Expr::Fail(lost_column(&view.name, name)));
                        width + lost.len() - 1
                    });
                    let collation =
                        found.map(|it| Collation::of_output(&columns[it])).unwrap_or_default();
                    let domain = found.map(|column| Declared::InView(view.id, column));
                    fields.push(Field { name: name.clone(), ty, column, collation, domain });
                }
                (plan, _) = crate::algebra::extend(plan, lost);
                // PostgreSQL cannot replace a materialized view, and so has no other answer for one.
                let is_outdated = !view.materialized
                    && !known.columns.iter().flatten().eq(columns.iter().map(|c| &c.name));
                Relation {
                    name: known.relation.clone(),
                    schema: known.schema.clone(),
                    fields,
                    is_outdated,
                    ..Relation::default()
                }
            }
        };
        if view.materialized {
            let present = relation.fields.iter().filter(|field| field.column < width);
            let mut present = Vec::from_iter(present.map(|field| (field.column, field.ty.clone())));
            if self.sites.is_some() {
                // A text that is written now breaks ties by today's columns, and is to be compared with this.
                present = columns.iter().map(|column| column.ty.clone()).enumerate().collect();
            }
            self.order_by_values(&mut plan, &mut order, present)?;
        }
        Ok(Source { plan, scope: Scope::of(relation.declared_as(alias)?), order })
    }

    /// Fails if a statement would read a materialized view that was made `WITH NO DATA`, and not refreshed since.
    fn check_populated(&self, view: &View) -> Result<()> {
        let beneath = view.query.plan.operators().filter_map(|plan| match plan {
            Plan::View { id, .. } if !view.materialized => self.catalog.view(*id).map(|it| &**it),
            _ => None,
        });
        // The session for which a function's body is checked has no user, and runs nothing.
        let is_run = || {
            self.environment
                .is_some_and(|it| it.setting("session_authorization").as_deref() != Some(""))
        };
        match beneath.chain([view]).find(|it| it.is_unpopulated && is_run()) {
            Some(View { name, .. }) => {
                let message = format!("materialized view \"{name}\" has not been populated");
                Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .with_hint("Use the REFRESH MATERIALIZED VIEW command."))
            }
            None => Ok(()),
        }
    }

    /// The columns of `table`, as the text that is being bound knows them.
    pub(super) fn table_relation(&self, table: &Table) -> Relation {
        self.collations.note_table(table);
        self.domains_of_columns
            .borrow_mut()
            .extend(table.columns.iter().filter_map(|it| it.domain));
        let Some(known) = self.known_names(ObjectId::Table(table.id)) else {
            let schema = self.viewpoint.name_of(table.belongs.schema).to_owned();
            return Relation { schema, ..Relation::of_table(table) };
        };
        // A column that has been dropped since still holds its place, in an alias list too.
        let fields = known.columns.iter().enumerate().filter_map(|(column, name)| {
            // A hidden column has no name, and may be gone.
            let name = name.clone()?;
            Some(Field { name, ..Field::of_table(column, &table.columns[column]) })
        });
        let present = table.visible_columns().map(|(_, column)| &column.name);
        let masked = self.masked_column.clone().filter(|it| it.0 == table.id).map(|it| it.1);
        let is_outdated = masked.is_none() && !known.columns.iter().flatten().eq(present);
        Relation {
            name: known.relation.clone(),
            schema: known.schema.clone(),
            fields: fields.collect(),
            is_outdated,
            masked,
            ..Relation::default()
        }
    }

    /// The relation that the text which is being bound means by `name`.
    pub(super) fn named(&self, name: &RangeVar) -> Result<Option<Named<'a>>> {
        let Some(all) = self.vocabulary else { return self.viewpoint.find(name) };
        let is_meant = |known: &&Names| match &*name.schemaname {
            "" => !known.is_off_path,
            schema => known.schema == schema,
        };
        Ok(
            match all
                .iter()
                .filter(|it| it.of.is_relation())
                .filter(is_meant)
                .find(|known| known.relation == name.relname)
            {
                Some(known) => self.catalog.object(known.of).map(Named::Object),
                None => self.viewpoint.find(name)?.filter(|it| matches!(it, Named::System(_))),
            },
        )
    }

    pub(super) fn known_names(&self, id: ObjectId) -> Option<&'a Names> {
        self.vocabulary?.iter().find(|known| known.of == id)
    }
}

pub(super) fn lost_column(relation: &str, name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_COLUMN, format!("column {relation}.{name} does not exist"))
}

/// What `object` and its columns are called now.
pub(super) fn names(object: &Object, viewpoint: &Viewpoint) -> Names {
    let columns = match object {
        Object::Table(table) => {
            table.columns.iter().map(|c| (!c.dropped).then(|| c.name.clone())).collect()
        }
        Object::View(view) => view.query.columns.iter().map(|c| Some(c.name.clone())).collect(),
        Object::Enum(of) => of.labels.iter().map(|label| Some(label.text.to_string())).collect(),
        Object::Index(_) | Object::Sequence(_) | Object::Routine(_) | Object::Domain(_) => {
            Vec::new()
        }
    };
    let (schema, name) = (viewpoint.catalog.belonging(object).schema, object.name());
    Names {
        of: object.id(),
        relation: name.to_owned(),
        schema: viewpoint.name_of(schema).to_owned(),
        is_off_path: match object {
            Object::Enum(of) => !viewpoint.is_enum_visible(of),
            Object::Domain(domain) => !viewpoint.is_domain_visible(domain),
            Object::Routine(routine) => !viewpoint.is_routine_visible(routine),
            _ => !viewpoint.is_visible(schema, name),
        },
        columns,
    }
}

/// The text of a query. An expression is written as the query that selects it.
pub(crate) fn write(node: &Node) -> Result<String> {
    let text = match ast::node(node)? {
        query @ NodeEnum::SelectStmt(_) => query.deparse(DeparseOptions::default()),
        _ => {
            let target = ResTarget { val: Some(Box::new(node.clone())), ..ResTarget::default() };
            let select = SelectStmt {
                target_list: vec![Node { node: Some(NodeEnum::ResTarget(Box::new(target))) }],
                op: SetOperation::SetopNone.into(),
                limit_option: LimitOption::Default.into(),
                ..SelectStmt::default()
            };
            NodeEnum::SelectStmt(Box::new(select)).deparse(DeparseOptions::default())
        }
    };
    text.map_err(|_| ast::malformed())
}

/// An expression, whether it is new or has been through [`write`].
pub(super) fn expression(node: &Node) -> Result<&Node> {
    let NodeEnum::SelectStmt(select) = ast::node(node)? else { return Ok(node) };
    let target = select.target_list.first().ok_or_else(ast::malformed)?;
    ast::required(&cast!(target, ResTarget).val)
}
