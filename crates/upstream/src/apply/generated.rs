//! Has the upstream confirm the generated values that Weir has computed for streamed rows.
//!
//! The stream mostly lacks those values, and Weir may compute others than the upstream has: its arithmetic, its Unicode tables
//! or its time zones may be of another version. So the rows' inputs are sent back, and the upstream evaluates its expression.
//! That reads no table and takes no lock.

use itertools::Itertools;
use tokio::time::timeout;
use weir_types::{Change, PackedRow, Result, SqlState};

use super::diverged;
use crate::catalog::{ColumnShape, Dependents, EnumShape, Shape, literal, qualified, quoted};
use crate::limits::PROBE_TIMEOUT;
use crate::rows::RowMaker;
use crate::wire::{Connection, lost};

const ROWS_PER_QUERY: usize = 2000;

/// Fails unless the upstream agrees with each generated value in the new rows of `changes`, which `maker` has made.
pub async fn confirm(
    upstream: &mut Connection,
    (shape, maker): (&Shape, &RowMaker),
    changes: &[Change],
) -> Result<()> {
    let renamed = || diverged("a generated column has just been renamed");
    for column in unsent(shape) {
        let rows = Vec::from_iter(changes.iter().filter_map(|it| it.after.as_ref()));
        for rows in rows.chunks(ROWS_PER_QUERY) {
            let dependents = Dependents::of(maker.table.followed.as_ref().ok_or_else(renamed)?);
            let check = Check::new(upstream, shape, column, &dependents).await?;
            let values = check.values(maker, rows).ok_or_else(renamed)?;
            let sql = check.any_differs(&values);
            if timeout(PROBE_TIMEOUT, upstream.values(&sql)).await.map_err(lost)?? != ["f"] {
                return Err(diverged("Weir computes another generated value than the upstream"));
            }
        }
    }
    Ok(())
}

/// Fails if the role may not run what [confirm] does. A copy would succeed, and the next write would ask for another.
pub async fn check_confirmable(
    upstream: &mut Connection,
    shape: &Shape,
    dependents: &Dependents,
) -> Result<()> {
    for column in unsent(shape) {
        let check = Check::new(upstream, shape, column, dependents).await?;
        let none = format!("({}) LIMIT 0", check.used.iter().map(|_| "NULL").join(","));
        upstream.query(&check.any_differs(&none)).await.map_err(|error| match error.code {
            SqlState::INSUFFICIENT_PRIVILEGE => error.with_hint(format!(
                "Grant that to Weir's role, which has the upstream confirm the values of column {}.",
                quoted(&column.name)
            )),
            _ => error,
        })?;
    }
    Ok(())
}

fn unsent(shape: &Shape) -> impl Iterator<Item = &ColumnShape> {
    shape.columns.iter().filter(|it| it.is_generated && !it.is_sent())
}

/// How one generated column is confirmed.
///
/// A role may read a column whose type it cannot name, for want of `USAGE` on that type's schema. Then a `citext` goes
/// as `text`, and a label as its rank.
struct Check<'a> {
    generated: &'a ColumnShape,
    expression: &'a str,
    /// That column and its inputs.
    used: Vec<&'a ColumnShape>,
    closed_schemas: Vec<String>,
}

impl<'a> Check<'a> {
    async fn new(
        upstream: &mut Connection,
        shape: &'a Shape,
        generated: &'a ColumnShape,
        dependents: &'a Dependents,
    ) -> Result<Check<'a>> {
        let expression = dependents.expressions.get(&generated.name);
        let expression =
            expression.ok_or_else(|| diverged("a generated column has no expression"))?;
        let is_used = |it: &&ColumnShape| {
            it.number == generated.number || generated.inputs().contains(&it.number)
        };
        let (used, mut closed_schemas) =
            (Vec::from_iter(shape.columns.iter().filter(is_used)), Vec::new());
        if used.iter().any(|it| it.enumeration.is_some() || it.extension.is_some()) {
            let sql =
                "SELECT nspname FROM pg_namespace WHERE NOT has_schema_privilege(oid, 'USAGE')";
            closed_schemas =
                timeout(PROBE_TIMEOUT, upstream.query(sql)).await.map_err(lost)??.concat();
        }
        Ok(Check { generated, expression, used, closed_schemas })
    }

    /// The enum of `column`, if its labels go as their ranks.
    fn ranked(&self, column: &'a ColumnShape) -> Option<&'a EnumShape> {
        let enumeration = column.enumeration.as_ref().filter(|_| !column.type_name.ends_with("[]"));
        enumeration.filter(|it| self.closed_schemas.contains(&it.schema))
    }

    fn type_of(&self, column: &'a ColumnShape) -> String {
        match &column.extension {
            _ if self.ranked(column).is_some() => "int".to_owned(),
            Some((name, schema)) if name == "citext" && self.closed_schemas.contains(schema) => {
                if column.type_name.ends_with("[]") { "text[]" } else { "text" }.to_owned()
            }
            _ => column.local_type(),
        }
    }

    /// The used columns of `rows`, to follow `VALUES`.
    fn values(&self, maker: &RowMaker, rows: &[&PackedRow]) -> Option<String> {
        let places = self
            .used
            .iter()
            .map(|&it| Some((maker.table.column_named(&it.name)?, self.ranked(it))));
        let places: Vec<_> = places.collect::<Option<_>>()?;
        let field = |row: &PackedRow, &(place, ranked): &(usize, Option<&EnumShape>)| match (
            row.get(place).and_then(|value| maker.print(place, &value)),
            ranked,
        ) {
            (None, _) => Some("NULL".to_owned()),
            (Some(text), None) => Some(literal(&text)),
            (Some(text), Some(it)) => {
                Some(it.labels.iter().position(|it| it.1 == text)?.to_string())
            }
        };
        let row = |row: &&PackedRow| {
            let fields: Vec<_> = places.iter().map(|it| field(row, it)).collect::<Option<_>>()?;
            Some(format!("({})", fields.join(",")))
        };
        Some(rows.iter().map(row).collect::<Option<Vec<_>>>()?.join(","))
    }

    /// The query of whether any of `values` has another value in the generated column than its expression gives.
    fn any_differs(&self, values: &str) -> String {
        let mut expression = self.expression.to_owned();
        for EnumShape { schema, name, labels, .. } in
            self.used.iter().filter_map(|it| self.ranked(it))
        {
            let ty = qualified(schema, name);
            expression = expression.replace(&format!("NULL::{ty}"), "NULL::int");
            for (rank, (_, label)) in labels.iter().enumerate() {
                expression =
                    expression.replace(&format!("{}::{ty}", literal(label)), &format!("({rank})"));
            }
        }
        let typed = self.used.iter().zip(1..).map(|(column, nth)| {
            let collation = column.collation.iter().map(|it| format!("COLLATE {it}")).join("");
            format!("column{nth}::{} {collation} AS {}", self.type_of(column), quoted(&column.name))
        });
        format!(
            r#"SELECT bool_or((({expression})::{})::text COLLATE "C" IS DISTINCT FROM {}::text COLLATE "C")
               FROM (SELECT {} FROM (VALUES {values}) texts) typed"#,
            self.type_of(self.generated),
            quoted(&self.generated.name),
            typed.format(", ")
        )
    }
}
