//! `COPY`, to and from the client. A node's own files and programs are out of a client's reach.

use std::sync::Arc;

use pg_query::NodeEnum;
use pg_query::protobuf::{CopyStmt, DefElem};
use weir_expr::{Expr, quote_ident};
use weir_plan::{CopyEncoding, CopyFormat, CopyIn, ObjectId, OutputColumn, Privilege, Sequence};
use weir_types::{Charset, Error, Result, Type};

use super::Binder;
use super::query::Rows;
use crate::Statement;
use crate::ast::{self, bail, cast, refuse};
use crate::viewpoint::Viewpoint;

const MAX_NULL_BYTES: usize = 256;
const ONLY_CSV: [&str; 5] = ["quote", "escape", "force_quote", "force_null", "force_not_null"];

impl Binder<'_> {
    pub(super) fn copy(&mut self, copy: &CopyStmt) -> Result<Statement> {
        if copy.is_program || !copy.filename.is_empty() {
            return Err(Error::unsupported("COPY with a file or program on the server")
                .with_hint("Use STDIN or STDOUT, as psql's \\copy does."));
        }
        refuse(copy.where_clause.is_some(), "COPY ... WHERE")?;
        if copy.is_from {
            return self.copy_in(copy).map(Statement::CopyIn);
        }
        let is_for_backup = is_compact(copy)?;
        let rows = match (&copy.relation, copy.query.as_deref().map(ast::node).transpose()?) {
            (_, Some(NodeEnum::SelectStmt(select))) => self.query(select)?,
            (Some(relation), _) => {
                let source = self.named_item(relation)?;
                let mut names = ast::names(&copy.attlist)?;
                if let weir_plan::Plan::Table { id, .. } = source.plan
                    && let Some(table) = self.catalog.table(id)
                {
                    names = copied_columns(table, names)?;
                }
                let columns = self.within(source.scope, |binder| match names.is_empty() {
                    true => binder.star(&[]),
                    false => names.iter().map(|&n| Ok((n.into(), binder.column(&[n])?))).collect(),
                })?;
                self.uses.iter().for_each(|&object| self.need_first(object, Privilege::Select));
                let exprs = columns.iter().map(|(_, (expr, _))| expr.clone()).collect();
                // A restore keeps every oid, whereas a type's name depends on the session.
                let columns = columns.iter().map(|(name, (_, ty))| match ty {
                    Type::RegType if is_for_backup => (&**name, Type::Oid),
                    _ => (&**name, ty.clone()),
                });
                Rows::new(source.plan.project(exprs), columns)
            }
            _ => return Err(Error::unsupported("COPY of the rows that a write returns")),
        };
        // What is read back by oid must be written so.
        let rows = match is_for_backup || is_binary(copy)? {
            true => self.with_columns_sent(rows, |it, value| Ok(it.resolver.on_wire(value)))?,
            false => self.with_names_for_oids(rows)?,
        };
        let query = self.finish(rows)?;
        let format = format(copy, &query.columns)?;
        match self.with_steps(Statement::CopyOut { query, shared: Vec::new(), format })? {
            Statement::Chain { .. } => {
                Err(Error::unsupported("COPY of a query that writes or locks rows"))
            }
            statement => Ok(statement),
        }
    }

    fn copy_in(&mut self, copy: &CopyStmt) -> Result<CopyIn> {
        let table = self.target(copy.relation.as_ref(), Some(Privilege::Insert))?;
        let (mut row, mut fields) = (self.defaults(table)?, Vec::new());
        let listed =
            self.listed_columns(table, &copied_columns(table, ast::names(&copy.attlist)?)?)?;
        self.need_first(ObjectId::Table(table.id), Privilege::Insert);
        // The rows of a backup have passed its checks as they are.
        if !is_compact(copy)? {
            self.check_tests_names(table)?;
        }
        for number in listed {
            let column = &table.columns[number];
            let (field, mut ty) =
                (Expr::Column(fields.len()), column.ty.refreshed(&self.resolver.enums.current));
            let has_names = *ty.element().unwrap_or(&ty) == Type::RegType
                && self.has_own_types()
                && !is_binary(copy)?;
            row[number] = if has_names && ty == Type::RegType {
                ty = Type::Text;
                self.type_named_by(field, is_compact(copy)?)?
            } else if has_names && !is_compact(copy)? {
                let oids = std::mem::replace(&mut ty, Type::array(Type::Text));
                self.explicit_cast((field, ty.clone()), &oids)?
            } else {
                column.rounded(field)
            };
            fields.push(OutputColumn {
                is_ascii: column.is_ascii,
                ..OutputColumn::new(&column.name, ty)
            });
        }
        let format = format(copy, &fields)?;
        let sequences = self.sequences_of(&row);
        Ok(CopyIn { table: table.id, bound: table.clone(), fields, row, sequences, format })
    }

    /// The `regtype` that `COPY TO` wrote as `name`.
    ///
    /// Backups of 0.2 have names too, and do not say under which `search_path`. So for those, every schema is tried.
    fn type_named_by(&mut self, name: Expr, is_backed_up: bool) -> Result<Expr> {
        let mut path = self.viewpoint.path.clone();
        if is_backed_up {
            let schemas = self.catalog.namespaces().within(Some(path.database));
            let more = String::from_iter(schemas.map(|it| format!(", {}", quote_ident(&it.name))));
            path.setting = format!("{}{more}", path.setting).into();
        }
        let own = std::mem::replace(&mut self.viewpoint, Viewpoint::new(self.catalog, path));
        let name = (name, Type::Text);
        let oid = self.explicit_cast(name.clone(), &Type::RegType);
        self.viewpoint = own;
        if !is_backed_up {
            return oid;
        }
        // It may be the number of a type that only PostgreSQL has a name for.
        let digits = (Expr::literal("^[0-9]+$"), Type::Text);
        let (is_number, _) = self.resolver.operator("~", vec![name.clone(), digits])?;
        Ok(Expr::when(is_number, self.explicit_cast(name, &Type::Oid)?, oid?))
    }

    /// The sequences that `row` draws from.
    fn sequences_of(&self, row: &[Expr]) -> Vec<Arc<Sequence>> {
        let mut sequences = Vec::new();
        for expr in row {
            expr.visit(&mut |node| {
                if let Expr::NextValue(id) = node {
                    sequences.extend(self.catalog.sequence(*id).cloned());
                }
            });
        }
        sequences
    }
}

/// The columns that are `listed`, or if none is, all of `table` that are not generated.
fn copied_columns<'a>(table: &'a weir_plan::Table, listed: Vec<&'a str>) -> Result<Vec<&'a str>> {
    let mut all = Vec::new();
    for (_, weir_plan::Column { name, generated, .. }) in table.visible_columns() {
        match generated {
            None => all.push(name.as_str()),
            Some(_) if listed.contains(&name.as_str()) => {
                bail!(INVALID_COLUMN_REFERENCE, "column \"{name}\" is a generated column")
            }
            Some(_) => {}
        }
    }
    Ok(if listed.is_empty() { all } else { listed })
}

fn option<'a>(copy: &'a CopyStmt, name: &str) -> Option<&'a DefElem> {
    copy.options.iter().find_map(|node| match &node.node {
        Some(NodeEnum::DefElem(option)) if option.defname == name => Some(&**option),
        _ => None,
    })
}

/// Whether it is part of a backup or a restore.
fn is_compact(copy: &CopyStmt) -> Result<bool> {
    option(copy, "weir_compact").map_or(Ok(false), ast::option_flag)
}

fn is_binary(copy: &CopyStmt) -> Result<bool> {
    option(copy, "format").map_or(Ok(false), |it| Ok(ast::option_text(it)? == "binary"))
}

fn format(copy: &CopyStmt, fields: &[OutputColumn]) -> Result<CopyFormat> {
    let mut options: Vec<&DefElem> = Vec::new();
    for node in &copy.options {
        let option = cast!(node, DefElem);
        check_option(option)?;
        if options.iter().any(|earlier| earlier.defname == option.defname) {
            bail!(SYNTAX_ERROR, "conflicting or redundant options");
        }
        options.push(option);
    }
    let given = |name: &str| option(copy, name);
    let text = |name: &str| given(name).map(ast::option_text).transpose();
    let byte = |name: &str, default: u8| match text(name)?.as_deref().map(str::as_bytes) {
        None => Ok(default),
        Some(&[byte]) if !b"\r\n".contains(&byte) => Ok(byte),
        Some(_) => bail!(FEATURE_NOT_SUPPORTED, "COPY {name} must be a single one-byte character"),
    };
    let (encoding, delimiter, null) = match text("format")?.as_deref().unwrap_or("text") {
        "csv" => {
            let quote = byte("quote", b'"')?;
            (CopyEncoding::Csv { quote, escape: byte("escape", quote)? }, b',', "")
        }
        "text" | "binary" if let Some(option) = ONLY_CSV.into_iter().find_map(given) => {
            bail!(FEATURE_NOT_SUPPORTED, "COPY {} available only in CSV mode", option.defname)
        }
        "text" => (CopyEncoding::Text, b'\t', "\\N"),
        "binary" if let Some(option) = given("delimiter").or(given("null")).or(given("header")) => {
            bail!(SYNTAX_ERROR, "cannot specify {} in BINARY mode", option.defname.to_uppercase())
        }
        "binary" => (CopyEncoding::Binary, b'\t', "\\N"),
        other => bail!(INVALID_PARAMETER_VALUE, "COPY format \"{other}\" not recognized"),
    };
    let delimiter = byte("delimiter", delimiter)?;
    let null = text("null")?.unwrap_or_else(|| null.to_owned());
    // It is written for every NULL of a row, and nothing else counts that.
    refuse(null.len() > MAX_NULL_BYTES, "so long a NULL string in COPY")?;
    let clashes = match encoding {
        CopyEncoding::Csv { quote, .. } => delimiter == quote,
        _ => matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
    };
    if clashes || null.as_bytes().contains(&delimiter) {
        bail!(INVALID_PARAMETER_VALUE, "COPY delimiter cannot be \"{}\"", char::from(delimiter));
    }
    let matches_header =
        matches!(text("header"), Ok(Some(word)) if word.eq_ignore_ascii_case("match"));
    let header = matches_header || given("header").map(ast::option_flag).transpose()? == Some(true);
    let is_for_input = matches_header || given("force_null").or(given("force_not_null")).is_some();
    refuse(is_for_input && !copy.is_from, "HEADER MATCH, FORCE_NULL or FORCE_NOT_NULL in COPY TO")?;
    refuse(given("force_quote").is_some() && copy.is_from, "FORCE_QUOTE in COPY FROM")?;
    let charset = text("encoding")?.map_or(Ok(Charset::default()), |name| Charset::named(&name))?;
    // As in PostgreSQL, the option has no bearing on binary data.
    let charset = if encoding == CopyEncoding::Binary { Charset::default() } else { charset };
    let listed = |name| given(name).map_or(Ok(Vec::new()), |option| listed_fields(option, fields));
    let (force_quote, force_null, force_not_null) =
        (listed("force_quote")?, listed("force_null")?, listed("force_not_null")?);
    let compact = is_compact(copy)?;
    refuse(compact && options.len() > 1, "weir_compact with another COPY option")?;
    Ok(CopyFormat {
        encoding,
        delimiter,
        null,
        header,
        matches_header,
        charset,
        force_quote,
        force_null,
        force_not_null,
        compact,
    })
}

/// The places of the `fields` that an option names.
fn listed_fields(option: &DefElem, fields: &[OutputColumn]) -> Result<Vec<usize>> {
    let names = match option.arg.as_deref().map(ast::node).transpose()? {
        Some(NodeEnum::AStar(_)) => return Ok((0..fields.len()).collect()),
        Some(NodeEnum::List(list)) => ast::names(&list.items)?,
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "argument to option \"{}\" must be a list of column names",
            option.defname
        ),
    };
    let place = |name: &str| match fields.iter().position(|field| field.name == name) {
        Some(place) => Ok(place),
        None => bail!(
            INVALID_COLUMN_REFERENCE,
            "{} column \"{name}\" not referenced by COPY",
            option.defname.to_uppercase()
        ),
    };
    names
        .into_iter()
        .map(place)
        .collect::<Result<std::collections::BTreeSet<_>>>()
        .map(Vec::from_iter)
}

fn check_option(option: &DefElem) -> Result<()> {
    match option.defname.as_str() {
        "format" | "delimiter" | "null" | "header" | "encoding" | "weir_compact" => Ok(()),
        name if ONLY_CSV.contains(&name) => Ok(()),
        // Weir's rows never need vacuuming, which is all that freezing asks for.
        "freeze" => ast::option_flag(option).map(drop),
        other => Err(Error::unsupported(format!("the COPY option {other}"))),
    }
}
