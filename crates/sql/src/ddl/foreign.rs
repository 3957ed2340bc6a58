//! Changes what a table's text is [marked](weir_plan::Foreign) with, and binds the views above it again.
//!
//! No row changes. A view that would now go by something which Weir lacks fails every read, and keeps its text. So it answers
//! again once the mark has gone.

use pg_query::protobuf::{CollateClause, DefElem};
use pg_query::{Node, NodeEnum};
use weir_plan::{
    Catalog, Column, DefaultCollation, Encoding, NamespaceId, ObjectId, RowSecurity, Table,
};
use weir_types::{Result, TableId, Type};

use super::Advise;
use super::dependents::views_above;
use super::editor::Editor;
use crate::ast::{self, bail};

/// The parameter of a subscription or a table that says what its text goes by.
pub(crate) const COLLATION: &str = "collation";
/// The parameter of a table that gives up its upstream's encoding.
const ENCODING: &str = "encoding";

/// `catalog`, with `table` in place of one that differs only in its marks.
pub fn remark(catalog: &Catalog, table: Table, advise: Advise) -> Result<Catalog> {
    let mut editor = Editor::new(catalog, 0, advise);
    editor.remark(table).map(|()| editor.catalog)
}

fn word_of(option: &DefElem) -> Result<String> {
    match option.arg.as_deref().map(ast::node).transpose()? {
        Some(NodeEnum::TypeName(word)) => Ok(ast::names(&word.names)?.join(".")),
        _ => ast::option_text(option),
    }
}

/// Lets every role that has a grant on `table` see all of its rows.
pub(super) fn give_up_policies(table: &mut Table) {
    if table.row_security != RowSecurity::Off {
        table.row_security = RowSecurity::GivenUp;
    }
}

/// Whether the parameter [`COLLATION`] is `C`, and not `upstream`.
pub(crate) fn asks_for_c(option: &DefElem) -> Result<bool> {
    let value = word_of(option)?;
    match value.to_ascii_lowercase().as_str() {
        "c" => Ok(true),
        "upstream" => Ok(false),
        _ => bail!(INVALID_PARAMETER_VALUE, "{COLLATION} is 'C' or 'upstream', and not '{value}'"),
    }
}

impl Editor {
    pub(super) fn remark(&mut self, table: Table) -> Result<()> {
        if self.catalog.table(table.id).is_some_and(|old| **old == table) {
            return Ok(());
        }
        let views = views_above(&self.catalog, ObjectId::Table(table.id))?;
        self.put(table);
        views.iter().try_for_each(|view| self.rebind(ObjectId::View(view.id), None))
    }

    /// The default collation of a new table in `schema`. Once a database has been cut over or restored, that is its upstream's.
    pub(super) fn inherited_collation(&self, schema: NamespaceId) -> DefaultCollation {
        let database_of = |schema| self.catalog.namespaces().get(schema).and_then(|it| it.database);
        let is_marked =
            |it: &Table| it.followed.is_some() || it.default_collation != Default::default();
        let tables = self.catalog.tables().filter(|it| is_marked(it) && it.is_visible());
        let tables = Vec::from_iter(
            tables.filter(|it| database_of(it.belongs.schema) == database_of(schema)),
        );
        if self.is_subscriptions || tables.iter().any(|it| it.followed.is_some()) {
            return DefaultCollation::default();
        }
        let all = tables.into_iter().map(|it| it.default_collation.clone());
        all.reduce(|one, other| one.and(&other)).unwrap_or_default()
    }

    /// Gives a new or retyped `column` of `table` that table's default collation, unless it names one of Weir's own.
    pub(super) fn collate_by_default(
        &self,
        table: &Table,
        column: &mut Column,
        clause: Option<&CollateClause>,
    ) {
        let ty = column.ty.element().unwrap_or(&column.ty);
        let names_another = column.is_ascii
            || clause.is_some_and(|it| ast::builtin_name(&it.collname).ok() != Some("default"));
        if table.followed.is_none()
            && ty.is_collatable()
            && !matches!(ty, Type::Name | Type::Char)
            && !names_another
        {
            let DefaultCollation { is_ascii, foreign, .. } = table.default_collation.clone();
            (column.is_ascii, column.foreign) =
                (is_ascii, foreign.filter(|it| !it.is_only_for_citext()));
        }
    }

    /// Acts on `collation` and `encoding` among the `options` of `ALTER TABLE ... SET`, and gives the others.
    pub(super) fn give_up_marks(&mut self, id: TableId, options: &[Node]) -> Result<Vec<Node>> {
        let mut others = Vec::new();
        for node in options {
            match ast::node(node)? {
                NodeEnum::DefElem(it) if it.defname == COLLATION && it.defnamespace.is_empty() => {
                    if !asks_for_c(it)? {
                        bail!(
                            INVALID_PARAMETER_VALUE,
                            "a table's {COLLATION} can only be set to 'C'"
                        );
                    }
                    let mut table = Table::clone(&self.table(id));
                    table.forget_collations();
                    self.remark(table)?;
                }
                NodeEnum::DefElem(it) if it.defname == ENCODING && it.defnamespace.is_empty() => {
                    if !word_of(it)?.replace('-', "").eq_ignore_ascii_case("UTF8") {
                        bail!(
                            INVALID_PARAMETER_VALUE,
                            "a table's {ENCODING} can only be set to 'UTF8'"
                        );
                    }
                    let mut table = Table::clone(&self.table(id));
                    let encoding = &mut table.default_collation.encoding;
                    *encoding = encoding.clone().min(Encoding::GivenUp);
                    self.remark(table)?;
                }
                _ => others.push(node.clone()),
            }
        }
        Ok(others)
    }
}
