//! Has the upstream confirm the generated values that Weir has computed for streamed rows.
//!
//! The stream mostly lacks those values, and Weir may compute others than the upstream has: its arithmetic, its Unicode tables
//! or its time zones may be of another version. So the rows' inputs are sent back, and the upstream evaluates its expression.
//! That reads no table and takes no lock.

use itertools::Itertools;
use tokio::time::timeout;
use weir_types::{Change, PackedRow, Result};

use super::diverged;
use crate::catalog::{ColumnShape, Dependents, Shape, literal, quoted};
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
    for column in shape.columns.iter().filter(|it| it.is_generated) {
        let rows = Vec::from_iter(changes.iter().filter_map(|it| it.after.as_ref()));
        for rows in rows.chunks(ROWS_PER_QUERY) {
            let sql = any_differs((shape, maker), column, rows)
                .ok_or_else(|| diverged("a generated column has just been renamed"))?;
            if timeout(PROBE_TIMEOUT, upstream.values(&sql)).await.map_err(lost)?? != ["f"] {
                return Err(diverged("Weir computes another generated value than the upstream"));
            }
        }
    }
    Ok(())
}

/// The query of whether any of `rows` has another value in the `generated` column than its expression gives.
fn any_differs(
    (shape, maker): (&Shape, &RowMaker),
    generated: &ColumnShape,
    rows: &[&PackedRow],
) -> Option<String> {
    let dependents = Dependents::of(maker.table.followed.as_ref()?);
    let expression = dependents.expressions.get(&generated.name)?;
    let is_used = |it: &&ColumnShape| {
        it.number == generated.number || generated.inputs().contains(&it.number)
    };
    let used = Vec::from_iter(shape.columns.iter().filter(is_used));
    let places: Vec<_> =
        used.iter().map(|it| maker.table.column_named(&it.name)).collect::<Option<_>>()?;
    let field = |row: &PackedRow, place: usize| {
        let text = row.get(place).and_then(|value| maker.print(place, &value));
        text.map_or("NULL".to_owned(), |it| literal(&it))
    };
    let values =
        rows.iter().map(|row| places.iter().map(|&it| field(row, it)).join(",")).join("),(");
    let typed = used.iter().zip(1..).map(|(column, nth)| {
        let collation = column.collation.iter().map(|it| format!("COLLATE {it}")).join("");
        format!("column{nth}::{} {collation} AS {}", column.local_type(), quoted(&column.name))
    });
    Some(format!(
        r#"SELECT bool_or((({expression})::{})::text COLLATE "C" IS DISTINCT FROM {}::text COLLATE "C")
           FROM (SELECT {} FROM (VALUES ({values})) texts) typed"#,
        generated.local_type(),
        quoted(&generated.name),
        typed.format(", ")
    ))
}
