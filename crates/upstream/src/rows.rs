//! Makes a table's rows from the upstream's text.

use std::sync::Arc;

use weir_expr::Context;
use weir_plan::{Catalog, Encoding, Index, Table};
use weir_txn::Gateway;
use weir_types::{Error, PackedRow, Result, SqlState, Type, Value, fuel, utf8};

use crate::catalog::LEAVE_OUT;
use crate::unfit;

/// Reads the values of one table, and adds those that the upstream does not send.
pub struct RowMaker {
    pub table: Arc<Table>,
    /// Those of its columns, with the labels that enums have now.
    types: Vec<Type>,
    /// The generated columns. The expression of an index may read another, and so comes after those.
    generated: Vec<usize>,
    indexes: Vec<Arc<Index>>,
    row_id: Option<usize>,
    /// It begins with the time and 64 random bits, so no row has it or any of the next few million.
    next_id: u128,
}

impl RowMaker {
    pub fn new(table: &Arc<Table>, catalog: &Catalog, gateway: &Gateway) -> RowMaker {
        let current = &mut |ty: &Type| match ty {
            Type::Enum(of) if let Some(now) = catalog.enum_type(of.id) => now.ty(),
            other => other.clone(),
        };
        let mut generated = Vec::from_iter(table.generated_columns().map(|(column, _)| column));
        generated.sort_by_key(|&column| table.columns[column].hidden);
        RowMaker {
            table: table.clone(),
            types: table.columns.iter().map(|column| column.ty.map_scalars(current)).collect(),
            generated,
            indexes: catalog.indexes_of(table.id).to_vec(),
            row_id: table.row_id(),
            next_id: Table::first_row_id(gateway.now(), gateway.host().random()),
        }
    }

    /// A row of NULLs.
    pub fn blank(&self) -> Vec<Value> {
        vec![Value::Null; self.table.columns.len()]
    }

    /// The value that `text` stands for in a column.
    pub fn read(&self, column: usize, text: Option<&[u8]>) -> Result<Value> {
        let Some(text) = text else { return Ok(Value::Null) };
        utf8(text)
            .and_then(|text| self.check_padding(column, text))
            .and_then(|text| Value::parse_text(&self.types[column], text))
            .map_err(|it| self.blame(column, it))
    }

    /// Fails if Weir would pad `text` further than the upstream has.
    fn check_padding<'a>(&self, column: usize, text: &'a str) -> Result<&'a str> {
        let is_padded = |ty: &Type| matches!(ty, Type::Bpchar(Some(_)));
        if self.table.default_collation.encoding == Encoding::Bytes
            && self.types[column].any_scalar(&is_padded)
            && !text.is_ascii()
        {
            return Err(unfit("SQL_ASCII pads a value by its bytes, and Weir by its characters")
                .with_hint("To accept that, run ALTER TABLE ... SET (encoding = 'UTF8')."));
        }
        Ok(text)
    }

    /// The text of a column's value.
    pub fn print(&self, column: usize, value: &Value) -> Option<String> {
        (!value.is_null()).then(|| value.to_text(&self.types[column]))
    }

    /// Completes and packs a row whose published columns are set. It takes the row id of the `old` row, if any.
    /// The generated columns among those that are `given` have the upstream's values, which Weir's must equal.
    pub fn finish(
        &mut self,
        row: &mut [Value],
        given: &[usize],
        old: Option<&PackedRow>,
    ) -> Result<PackedRow> {
        for &column in &self.generated {
            let value = self.generate(column, row).map_err(|it| self.blame(column, it))?;
            if given.contains(&column) && value != row[column] {
                let name = &self.table.columns[column].name;
                let message =
                    format!("Weir computes other values than the upstream for column \"{name}\"");
                return Err(unfit(message).with_hint(LEAVE_OUT));
            }
            row[column] = value;
        }
        if let Some(column) = self.row_id {
            self.next_id += 1;
            row[column] = old
                .and_then(|old| old.get(column))
                .unwrap_or(Value::Uuid(self.next_id.to_be_bytes()));
        }
        match self
            .table
            .columns
            .iter()
            .zip(&*row)
            .position(|(column, value)| column.not_null && value.is_null())
        {
            Some(column) => Err(self
                .blame(column, Error::new(SqlState::NOT_NULL_VIOLATION, "a row has NULL there"))),
            None => Ok(self.table.pack(row)),
        }
    }

    /// Computes those of `columns` that hold the expression of an index.
    pub fn fill_hidden(&self, row: &mut [Value], columns: &[usize]) -> Result<()> {
        for &column in columns.iter().filter(|it| self.generated.contains(it)) {
            row[column] = self.generate(column, row)?;
        }
        Ok(())
    }

    fn generate(&self, number: usize, row: &[Value]) -> Result<Value> {
        let column = &self.table.columns[number];
        let expr = &column.generated.as_ref().expect("it is generated").expr;
        let is_indexed =
            || self.indexes.iter().any(|it| it.reads(number) && it.covers(row) != Ok(false));
        match fuel::for_row(|| expr.eval(row, &Context::default())) {
            // A partial index may have an expression that fails for the rows which it leaves out.
            Err(_) if column.hidden && !is_indexed() => Ok(Value::Null),
            value => value,
        }
    }

    fn blame(&self, column: usize, mut error: Error) -> Error {
        error.message =
            format!("column \"{}\": {}", self.table.columns[column].label(), error.message);
        let is_hidden = self.table.columns[column].hidden;
        let index = self.indexes.iter().find(|it| is_hidden && !it.implicit && it.names(column));
        error.constraint = index.map(|it| it.name.clone());
        error
    }
}

/// The name of the index whose expression has failed, if that is what `error` is about.
pub fn failed_index(error: &Error) -> Option<&str> {
    error.constraint.as_deref()
}
