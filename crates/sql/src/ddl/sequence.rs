//! Sequences: those made by name, and those behind serial and identity columns.

use std::collections::BTreeSet;

use pg_query::Node;
use pg_query::protobuf::{CreateSeqStmt, DefElem};
use weir_expr::Expr;
use weir_plan::{Belonging, Column, Sequence, Table};
use weir_types::{Error, Result, SequenceId, SqlState, Type};

use super::editor::Editor;
use crate::ast::{self, cast, refuse};
use crate::bind;
use crate::viewpoint::Viewpoint;

impl Editor {
    pub(super) fn create_sequence(&mut self, create: &CreateSeqStmt) -> Result<()> {
        let (belongs, name) = self.new_name(create.sequence.as_ref())?;
        if self.claim(belongs.schema, name, create.if_not_exists)? {
            let id = SequenceId(self.fresh_id());
            let name = (belongs, name.to_owned());
            self.put(define(id, name, Type::Int8, &create.options, &self.viewpoint())?);
        }
        Ok(())
    }

    /// Makes `column`, which is about to be appended to `table`, draw from a sequence of its own.
    pub(super) fn generate(
        &mut self,
        table: &Table,
        column: &mut Column,
        options: &[Node],
    ) -> Result<()> {
        let id = SequenceId(self.fresh_id());
        let name =
            self.choose_name(table.belongs.schema, &[table.name.as_str(), &column.name], "seq");
        let sequence =
            define(id, (table.belongs, name), column.ty.clone(), options, &self.viewpoint())?;
        self.put(Sequence { owner: Some((table.id, table.columns.len())), ..sequence });
        column.default = Some(Expr::NextValue(id));
        column.not_null = true;
        Ok(())
    }
}

fn define(
    id: SequenceId,
    (belongs, name): (Belonging, String),
    mut ty: Type,
    options: &[Node],
    viewpoint: &Viewpoint,
) -> Result<Sequence> {
    let (mut start, mut increment, mut min, mut max) = (None, None, None, None);
    let mut cache = None;
    let mut given = BTreeSet::new();
    for option in options {
        let option: &DefElem = cast!(option, DefElem);
        if !given.insert(&option.defname) {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options"));
        }
        match option.defname.as_str() {
            "as" => ty = bind::type_name(cast!(ast::required(&option.arg)?, TypeName), viewpoint)?,
            "start" => start = number(option)?,
            "increment" => increment = number(option)?,
            "minvalue" => min = number(option)?,
            "maxvalue" => max = number(option)?,
            "cache" => cache = number(option)?,
            "cycle" => refuse(ast::option_flag(option)?, "a sequence with CYCLE")?,
            other => return Err(Error::unsupported(format!("the sequence option {other}"))),
        }
    }
    let greatest = greatest_of(&ty)?;
    let increment = increment.unwrap_or(1);
    let min = min.unwrap_or(if increment > 0 { 1 } else { -greatest - 1 });
    let max = max.unwrap_or(if increment > 0 { greatest } else { -1 });
    let start = start.unwrap_or(if increment > 0 { min } else { max });
    if increment == 0 {
        Err(invalid("INCREMENT must not be zero"))
    } else if let Some(size @ ..=0) = cache {
        Err(invalid(format!("CACHE ({size}) must be greater than zero")))
    } else if min < -greatest - 1 || max > greatest {
        Err(invalid(format!("MINVALUE or MAXVALUE is out of range for sequence data type {ty}")))
    } else if min >= max {
        Err(invalid(format!("MINVALUE ({min}) must be less than MAXVALUE ({max})")))
    } else if !(min..=max).contains(&start) {
        Err(invalid(format!("START value ({start}) must be between {min} and {max}")))
    } else {
        Ok(Sequence { id, name, belongs, ty, start, increment, min, max, owner: None, cache })
    }
}

/// The greatest value that a sequence of this type can have.
pub(super) fn greatest_of(ty: &Type) -> Result<i64> {
    match ty {
        Type::Int2 => Ok(i16::MAX.into()),
        Type::Int4 => Ok(i32::MAX.into()),
        Type::Int8 => Ok(i64::MAX),
        _ => Err(invalid("sequence type must be smallint, integer, or bigint")),
    }
}

/// The option's value, or `None` for `NO MINVALUE` and the like.
fn number(option: &DefElem) -> Result<Option<i64>> {
    let parse = |text: String| text.parse().map_err(|_| invalid(format!("{text} is not a bigint")));
    option.arg.as_deref().and_then(ast::constant_text).map(parse).transpose()
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
