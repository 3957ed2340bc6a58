//! Changes what a table's text is [marked](weir_plan::Foreign) with, and binds the views above it again.
//!
//! No row changes. A view that would now go by something which Weir lacks fails every read, and keeps its text. So it answers
//! again once the mark has gone.

use pg_query::protobuf::DefElem;
use pg_query::{Node, NodeEnum};
use weir_plan::{Catalog, ObjectId, Table};
use weir_types::{Result, TableId};

use super::Advise;
use super::dependents::views_above;
use super::editor::Editor;
use crate::ast::{self, bail};

/// The parameter of a subscription or a table that says what its text goes by.
pub(crate) const COLLATION: &str = "collation";

/// `catalog`, with `table` in place of one that differs only in its marks.
pub fn remark(catalog: &Catalog, table: Table, advise: Advise) -> Result<Catalog> {
    let mut editor = Editor::new(catalog, 0, advise);
    editor.remark(table).map(|()| editor.catalog)
}

/// Whether that parameter is `C`, and not `upstream`.
pub(crate) fn asks_for_c(option: &DefElem) -> Result<bool> {
    let value = match option.arg.as_deref().map(ast::node).transpose()? {
        Some(NodeEnum::TypeName(word)) => ast::names(&word.names)?.join("."),
        _ => ast::option_text(option)?,
    };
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

    /// Acts on `collation` among the `options` of `ALTER TABLE ... SET`, and gives the others.
    pub(super) fn set_collation(&mut self, id: TableId, options: &[Node]) -> Result<Vec<Node>> {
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
                _ => others.push(node.clone()),
            }
        }
        Ok(others)
    }
}
