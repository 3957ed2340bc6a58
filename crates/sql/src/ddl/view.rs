//! Making and replacing views.
//!
//! A view is read with those below it written out, so replacing one changes what every view above it
//! needs. Those are typed again, but their names keep their meanings: see [`Definition`](weir_plan::Definition).

use std::sync::Arc;

use pg_query::Node;
use pg_query::protobuf::{
    CreateTableAsStmt, DefElem, IndexStmt, RefreshMatViewStmt, ViewCheckOption, ViewStmt,
};
use weir_plan::{
    Belonging, Catalog, IndexClauses, LearnedRead, Object, ObjectId, OutputColumn, Query, Reader,
    View,
};
use weir_types::datetime::Zone;
use weir_types::{Error, ReaderId, Result, SqlState, ViewId, fuel, panics};

use super::Advise;
use super::dependents::{CircleSearch, views_above};
use super::editor::{Editor, describe, wrong_kind};
use super::index::{check_key_types, clauses, numbers};
use super::table::duplicate_column;
use crate::ast::{self, bail, cast, refuse};
use crate::bind::{self, Text, ViewQuery};
use crate::needs;
use crate::optimize::{columns_read, inline_views};
use crate::system::definitions::OPTIONS_COMMENT;

/// What `CREATE VIEW` and `CREATE MATERIALIZED VIEW` both say.
struct Request<'a> {
    name: (Belonging, &'a str),
    aliases: &'a [Node],
    query: &'a Node,
    /// The text of the whole statement.
    statement: &'a str,
    /// The key's columns, for a materialized view.
    key: Option<Vec<String>>,
    /// Its [storage parameters](super::storage).
    storage: Vec<String>,
    zone: Zone,
    is_unpopulated: bool,
    replace: bool,
    if_not_exists: bool,
}

impl Editor {
    pub(super) fn create_view(&mut self, create: &ViewStmt, statement: &str) -> Result<()> {
        refuse(!create.options.is_empty(), "an option on a plain view")?;
        refuse(create.with_check_option() != ViewCheckOption::NoCheckOption, "WITH CHECK OPTION")?;
        self.define(Request {
            name: self.new_name(create.view.as_ref())?,
            aliases: &create.aliases,
            query: ast::required(&create.query)?,
            statement,
            key: None,
            storage: Vec::new(),
            is_unpopulated: false,
            zone: self.zone.clone(),
            replace: create.replace,
            if_not_exists: false,
        })
    }

    pub(super) fn create_materialized(
        &mut self,
        create: &CreateTableAsStmt,
        statement: &str,
        replace: bool,
    ) -> Result<()> {
        let into = ast::required(&create.into)?;
        refuse(!into.table_space_name.is_empty(), "TABLESPACE")?;
        refuse(!matches!(&*into.access_method, "" | "heap"), "a table access method")?;
        let Options { key, zone, storage } =
            options(&[&into.options[..], &commented_options(statement)?].concat())?;
        self.define(Request {
            name: self.new_name(into.rel.as_ref())?,
            aliases: &into.col_names,
            query: ast::required(&create.query)?,
            statement,
            key: Some(key.unwrap_or_default()),
            zone: zone.unwrap_or_else(|| self.zone.clone()),
            storage,
            is_unpopulated: into.skip_data,
            replace,
            if_not_exists: create.if_not_exists,
        })
    }

    /// A materialized view is never out of date, so this only says whether it may be read.
    pub(super) fn refresh(&mut self, refresh: &RefreshMatViewStmt) -> Result<()> {
        match self.subject(refresh.relation.as_ref())? {
            Object::View(view) if view.materialized => {
                if view.is_unpopulated != refresh.skip_data {
                    self.put(View { is_unpopulated: refresh.skip_data, ..View::clone(&view) });
                }
                Ok(())
            }
            other => Err(wrong_kind(other.name(), "materialized view")),
        }
    }

    fn define(&mut self, request: Request) -> Result<()> {
        let Request { name: (belongs, name), key, .. } = &request;
        let kind = if key.is_some() { "materialized view" } else { "view" };
        let old =
            match self.catalog.named(belongs.schema, name).filter(|_| request.replace).cloned() {
                Some(Object::View(old)) if old.materialized == key.is_some() => Some(old),
                Some(_) => return Err(wrong_kind(name, kind)),
                None if self.claim(belongs.schema, name, request.if_not_exists)? => None,
                None => return Ok(()),
            };
        old.iter().try_for_each(|old| self.check_owner(&Object::View(old.clone())))?;
        let source = (request.query, request.statement);
        let (ViewQuery { mut query, key_origins, uses, .. }, definition) =
            bind::new_view(source, (&request.zone, &self.path), key.is_some(), &self.catalog)?;
        if key.is_some() {
            self.check_interval_style(bind::Text::Kept(&definition), bind::Defined::View)?;
        }
        name_columns(&mut query, &ast::names(request.aliases)?)?;
        let mut view = View {
            id: old.as_ref().map_or_else(|| ViewId(self.fresh_id()), |old| old.id),
            name: (*name).to_owned(),
            belongs: old.as_ref().map_or(*belongs, |old| old.belongs),
            column_comments: old
                .as_ref()
                .map(|old| old.column_comments.clone())
                .unwrap_or_default(),
            is_unpopulated: request.is_unpopulated,
            definition,
            query,
            key_origins,
            uses,
            materialized: key.is_some(),
            readers: Vec::new(),
            comment: old.as_ref().and_then(|old| old.comment.clone()),
        };
        // It would cost the writers of those tables its indexes, even if nobody could read it.
        if let Some(closed) = needs::closed_to_owner(&view, &self.catalog)
            .filter(|_| !self.viewpoint().is_superuser())
        {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied for {}",
                needs::describe(closed, &self.catalog)
            );
        }
        if let Some(old) = &old {
            self.check_replaceable(old, &view)?;
        }
        if let Some(key) = key {
            let key = key_of(&view, &key.iter().map(String::as_str).collect::<Vec<_>>())?;
            view.readers.push(self.reader(&view, None, key, old.as_deref()));
            view.readers[0].clauses.options.clone_from(&request.storage);
        }
        match old {
            Some(old) => self.replace(&old, view),
            None => self.put_view(view),
        }
    }

    fn check_replaceable(&self, old: &View, new: &View) -> Result<()> {
        CircleSearch::check(new, &self.catalog)?;
        // A collation of an upstream may give way to one that Weir has.
        let is_kept = |(old, new): (&OutputColumn, &OutputColumn)| {
            (&old.name, &old.ty) == (&new.name, &new.ty)
                && (old.is_ascii == new.is_ascii || old.foreign.is_some())
        };
        let (old, columns) = (&old.query.columns, &new.query.columns);
        if !new.materialized && (columns.len() < old.len() || !old.iter().zip(columns).all(is_kept))
        {
            let message = "cannot drop, rename or change the type of a view's columns";
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        Ok(())
    }

    fn replace(&mut self, old: &View, mut new: View) -> Result<()> {
        for index in old.readers.iter().filter(|reader| reader.name.is_some()) {
            let reader = self.carry_over(index, old, &new).map_err(|cause| {
                breaks(&format!("index {}", index.name.as_deref().unwrap_or_default()), cause)
            })?;
            new.readers.push(reader);
        }
        // Plans above have its columns' numbers and types, and its order, written into them.
        let above = views_above(&self.catalog, ObjectId::View(old.id))?;
        self.put_view(new)?;
        self.change_beneath(&above, true, |_| Ok(()))
    }

    /// Makes a `change`, then brings up to date the `views` above it, which are listed lowest first.
    pub(super) fn change_beneath(
        &mut self,
        views: &[Arc<View>],
        rebind: bool,
        change: impl FnOnce(&mut Editor) -> Result<()>,
    ) -> Result<()> {
        let blame = |view: &Arc<View>, cause| breaks(&describe(&Object::View(view.clone())), cause);
        change(self)?;
        views.iter().try_for_each(|view| {
            let rebuilt = self.rebuild(view, rebind);
            rebuilt.or_else(|cause| self.fail_or_invalidate(view, blame(view, cause)))
        })
    }

    fn rebuild(&mut self, old: &View, rebind: bool) -> Result<()> {
        let new = if rebind { bound_again(old, &self.catalog)? } else { old.clone() };
        self.put_successor(old, new)
    }

    /// Puts `new` in the place of `old`, with the same ways to read it.
    pub(super) fn put_successor(&mut self, old: &View, mut new: View) -> Result<()> {
        new.readers.clear();
        let earlier = self.notices.len();
        for reader in &old.readers {
            let reader = self.carry_over(reader, old, &new)?;
            new.readers.push(reader);
        }
        let name = new.name.clone();
        self.put_view(new)?;
        // The statement is about something beneath the view, and does not name it.
        for notice in &mut self.notices[earlier..] {
            notice.message = format!("materialized view {name}: {}", notice.message);
        }
        Ok(())
    }

    /// A reader of `new` with the name, the key columns and the clauses that `reader` has in `old`.
    fn carry_over(&mut self, reader: &Reader, old: &View, new: &View) -> Result<Reader> {
        let names: Vec<_> =
            reader.key.iter().map(|&c| old.query.columns[c].name.as_str()).collect();
        let (key, mut clauses) = (key_of(new, &names)?, reader.clauses.clone());
        for column in clauses.columns_mut() {
            *column = key_of(new, &[&old.query.columns[*column].name])?[0];
        }
        let successor = self.reader(new, reader.name.clone(), key, Some(old));
        if reader.name.is_some() && successor.id != reader.id {
            clauses = clauses.succeeding(reader.id.0);
        }
        Ok(Reader { clauses, ..successor })
    }

    pub(super) fn index_view(
        &mut self,
        view: &View,
        name: String,
        create: &IndexStmt,
        (columns, included): (&[&str], &[&str]),
    ) -> Result<()> {
        let (included, key) = (key_of(view, included)?, key_of(view, columns)?);
        let all = || view.query.columns.iter().enumerate();
        let keys = columns.iter().filter_map(|name| all().find(|(_, it)| it.name == *name));
        let clauses = clauses(
            create,
            included,
            keys.map(|(number, it)| (number, &it.ty)),
            &self.viewpoint(),
        )?;
        let clauses = IndexClauses { is_unique: create.unique, ..clauses };
        let learned = Vec::from_iter(LearnedRead::declared(view, &key, &clauses.orders));
        let mut view = view.clone();
        view.readers.push(Reader { clauses, learned, ..self.reader(&view, Some(name), key, None) });
        self.put_view(view)
    }

    /// A way to read `view`. If `old` had the same, it keeps what has been learned of it, so that those reads
    /// are provided for before it takes over. If the query is the same too, it keeps its id.
    pub(super) fn reader(
        &mut self,
        view: &View,
        name: Option<String>,
        key: Vec<usize>,
        old: Option<&View>,
    ) -> Reader {
        let names = |view: &View, key: &[usize]| {
            Vec::from_iter(key.iter().map(|&column| view.query.columns[column].name.clone()))
        };
        let earlier = old.and_then(|old| {
            let is_same =
                |it: &&Reader| it.name == name && names(old, &it.key) == names(view, &key);
            Some((old, old.readers.iter().find(is_same)?))
        });
        let learned = match earlier {
            Some((old, reader)) if old.query == view.query => return reader.clone(),
            Some((old, reader)) => {
                reader.learned.iter().filter_map(|read| read.carried_over(old, view)).collect()
            }
            None => Vec::new(),
        };
        let (id, clauses) = (ReaderId(self.fresh_id()), IndexClauses::default());
        Reader { id, name, key, learned, indexes: Vec::new(), clauses }
    }

    /// Puts `view` in the catalog, with the indexes and the materializations that its readers need.
    pub(super) fn put_view(&mut self, mut view: View) -> Result<()> {
        fuel::check_stop()?;
        // A backup may have such a view. Nothing can read it, so it needs nothing.
        if view.materialized && CircleSearch::check(&view, &self.catalog).is_err() {
            self.put(view);
            return Ok(());
        } else if view.materialized {
            // This bounds its size.
            inline_views(&view.query.plan, &self.catalog)?;
        }
        view.readers.iter().try_for_each(|reader| check_unique(&view, reader, &self.catalog))?;
        for at in 0..view.readers.len() {
            let (reader, notices) = match self.provide_for(&view, &view.readers[at]) {
                // What Weir has learned by itself must not fail a statement.
                Err(_) if self.catalog.reader(view.readers[at].id).is_none() => self.provide_for(
                    &view,
                    &Reader { learned: Vec::new(), ..view.readers[at].clone() },
                )?,
                provided => provided?,
            };
            let is_new = self.catalog.reader(reader.id).is_none();
            self.notices.extend(notices.into_iter().filter(|_| is_new));
            view.readers[at] = reader;
        }
        self.put(view);
        Ok(())
    }
}

/// `old`, with what its text comes to in `catalog`.
pub(super) fn bound_again(old: &View, catalog: &Catalog) -> Result<View> {
    let mut new = old.clone();
    let withheld;
    (
        ViewQuery { query: new.query, key_origins: new.key_origins, uses: new.uses, withheld },
        new.definition,
    ) = bind::view(Text::Kept(&old.definition), old.materialized, catalog)?;
    CircleSearch::check(&new, catalog)?;
    let names: Vec<&str> = old.query.columns.iter().map(|c| c.name.as_str()).collect();
    assert_eq!(new.query.columns.len(), names.len(), "`*` is expanded only once");
    name_columns(&mut new.query, &names)?;
    // A column may have been dropped while a view beneath made it needless.
    let is_dropped = |&(table, column): &(_, usize)| {
        catalog.table(table).is_some_and(|table| table.columns[column].is_vacant())
    };
    if columns_read(withheld.as_ref().unwrap_or(&new.query.plan)).iter().any(is_dropped) {
        let message = "it would read a column that has been dropped";
        return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
    }
    Ok(new)
}

/// `catalog`, in which `reader` has all that it needs for `read`, unless there is nothing more to give it.
pub fn learn(
    catalog: &Catalog,
    reader: ReaderId,
    read: &LearnedRead,
    advise: Advise,
) -> Result<Option<Catalog>> {
    let Some((view, before)) = catalog.reader(reader) else { return Ok(None) };
    // Another worker may have asked first.
    if before.to_learn(read.pattern.clone(), read.may_fan_out).as_ref() != Some(read) {
        return Ok(None);
    }
    // If it already has what plain advice would give it, then that was not enough.
    for is_thorough in [false, true].into_iter().skip(read.is_thorough.into()) {
        let (mut editor, mut view) = (Editor::new(catalog, 0, advise), View::clone(view));
        let own = view.readers.iter_mut().find(|own| own.id == reader).expect("it is the view's");
        own.learned.push(LearnedRead { is_thorough, ..read.clone() });
        panics::contain(|| editor.put_view(view))?;
        let learned = editor.finish().0;
        if learned.indexes().any(|index| catalog.index(index.id).is_none()) {
            return Ok(Some(learned));
        }
    }
    Ok(None)
}

/// No write may fail because of a view. So an index on one is unique only if the view's query makes it so.
fn check_unique(view: &View, reader: &Reader, catalog: &Catalog) -> Result<()> {
    let is_unique = || weir_plan::is_declared_unique(&view.query.plan, &reader.key, catalog);
    if !reader.clauses.is_unique || is_unique() {
        return Ok(());
    }
    Err(Error::unsupported(
        "a unique index on a materialized view whose query could repeat its key",
    )
    .with_hint(
        "Index the columns of the view's GROUP BY or of a primary key, or leave out UNIQUE.",
    ))
}

fn breaks(what: &str, cause: Error) -> Error {
    if cause.code == SqlState::INVALID_OBJECT_DEFINITION {
        return cause;
    }
    Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, format!("the change would break {what}"))
        .with_detail(cause.message.clone())
}

fn name_columns(query: &mut Query, aliases: &[&str]) -> Result<()> {
    if aliases.len() > query.columns.len() {
        return Err(Error::new(SqlState::SYNTAX_ERROR, "too many column names were specified"));
    }
    for (column, alias) in query.columns.iter_mut().zip(aliases) {
        column.name = (*alias).to_owned();
    }
    for (number, column) in query.columns.iter().enumerate() {
        fuel::check_stop()?;
        if query.columns[..number].iter().any(|earlier| earlier.name == column.name) {
            return Err(duplicate_column(&column.name));
        }
    }
    Ok(())
}

fn key_of(view: &View, names: &[&str]) -> Result<Vec<usize>> {
    let columns = &view.query.columns;
    let key = numbers(names, |name| columns.iter().position(|column| column.name == name))?;
    check_key_types(key.iter().map(|&column| &columns[column].ty))?;
    Ok(key)
}

/// What a materialized view's `WITH (...)` says.
#[derive(Default)]
struct Options {
    key: Option<Vec<String>>,
    zone: Option<Zone>,
    storage: Vec<String>,
}

fn options(nodes: &[Node]) -> Result<Options> {
    let (mut options, mut others) = (Options::default(), Vec::new());
    for node in nodes {
        let option: &DefElem = cast!(node, DefElem);
        let value = || match option.arg.as_deref().map(ast::node).transpose()? {
            Some(pg_query::NodeEnum::TypeName(word)) => Ok(ast::names(&word.names)?.join(".")),
            _ => ast::option_text(option),
        };
        let (space, name) = (&option.defnamespace, option.defname.as_str());
        let is_repeated = match name {
            "key" if space.is_empty() => options.key.replace(key_columns(&value()?)).is_some(),
            "timezone" if space.is_empty() => {
                options.zone.replace(Zone::of_session(&value()?)?).is_some()
            }
            _ => {
                others.push(node.clone());
                false
            }
        };
        if is_repeated {
            bail!(INVALID_PARAMETER_VALUE, "parameter \"{name}\" specified more than once");
        }
    }
    Ok(Options { storage: super::storage::set(&[], &others, super::storage::OF_TABLE)?, ..options })
}

/// The options that a dump has put in a comment, where PostgreSQL passes over them.
fn commented_options(statement: &str) -> Result<Vec<Node>> {
    let tokens = statement.contains(OPTIONS_COMMENT).then(|| pg_query::scan_tokens(statement));
    let words = tokens.into_iter().flatten().flatten();
    let mut words = words.map(|token| &statement[token.start as usize..token.end as usize]);
    let Some(list) = words.find_map(|it| it.strip_prefix(OPTIONS_COMMENT)?.strip_suffix("*/"))
    else {
        return Ok(Vec::new());
    };
    let parsed = crate::parse(&format!("CREATE VIEW v WITH {list} AS SELECT"))?;
    match parsed.first().and_then(|parsed| parsed.node.as_deref()) {
        Some(pg_query::NodeEnum::ViewStmt(view)) => Ok(view.options.clone()),
        _ => Err(ast::malformed()),
    }
}

/// The columns in `key = 'a, b'`, which are folded or quoted like any identifier.
fn key_columns(list: &str) -> Vec<String> {
    let column = |name: &str| {
        let quoted = name.strip_prefix('"').and_then(|name| name.strip_suffix('"'));
        quoted.map_or_else(|| name.to_ascii_lowercase(), |name| name.replace("\"\"", "\""))
    };
    list.split(',').map(str::trim).map(column).collect()
}
