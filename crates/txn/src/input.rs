//! What a client supplies to a statement: its parameters, or the lines of a `COPY`.

use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{
    Catalog, Column, CopyIn, OutputColumn, changed_defaults, loses_a_constraint,
    renamed_destinations,
};
use weir_sql::Statement;
use weir_sql::ddl::widens;
use weir_types::{Row, Value};

use crate::schema::writers::Writer;
use crate::statement::{Binding, Source};

/// What a client supplies to a statement.
#[derive(Clone)]
pub enum Input {
    /// The values of its parameters.
    Params(Arc<[Value]>),
    /// The lines of a `COPY ... FROM STDIN`, with what they were read for.
    Rows(Copying, Arc<[Row]>),
}

impl Input {
    /// The values of the parameters. A `COPY` has none.
    pub fn params(&self) -> &[Value] {
        match self {
            Input::Params(params) => params,
            Input::Rows(..) => &[],
        }
    }
}

/// A `COPY` that has begun. Until its transaction has a snapshot, it is a writer by itself.
#[derive(Clone)]
pub struct Copying(pub Arc<Binding>, pub Arc<Source>, pub Option<Arc<Writer>>);

impl Copying {
    /// What it needs from the client, and makes of that.
    pub fn plan(&self) -> &CopyIn {
        let Statement::CopyIn(copy) = &self.0.statement else { unreachable!("it is a COPY") };
        copy
    }

    /// Its own place among the writers, if it began without a snapshot.
    pub fn writer(&self) -> Option<&Writer> {
        self.2.as_deref()
    }

    /// The first column that it fills and that is gone from `catalog`.
    pub fn lost_column(&self, catalog: &Catalog) -> Option<&Column> {
        let copy = self.plan();
        let is_lost =
            |(expr, column): (&Expr, &Column)| column.dropped && !expr.columns().is_empty();
        let columns = catalog.table(copy.table).into_iter().flat_map(|table| &table.columns);
        Some(&copy.bound.columns[copy.row.iter().zip(columns).position(is_lost)?])
    }

    /// Whether it makes sense only before the migrations that led to `catalog`, and yet could no longer be
    /// checked against the constraints that there were then.
    pub fn is_stranded(&self, catalog: &Catalog) -> bool {
        self.lost_column(catalog).is_some()
            && loses_a_constraint(&self.plan().bound, &self.0.catalog, catalog)
    }

    /// Whether its table, or a column that it fills, has another name in `catalog`.
    pub fn is_renamed_in(&self, catalog: &Catalog) -> bool {
        !renamed_destinations(&self.plan().bound, catalog).is_disjoint(&self.0.premises)
    }

    /// Whether `catalog` has another default for a column that it leaves out.
    pub fn has_old_default_in(&self, catalog: &Catalog) -> bool {
        changed_defaults(&self.plan().bound, catalog).any(|it| self.0.premises.contains(&it))
    }

    /// Whether it can take the values that have been decoded for `older`.
    pub fn can_replace(&self, older: &Copying) -> bool {
        let (old, new) = (older.plan(), self.plan());
        // Without a list of columns, it may fill the same ones under other names.
        let fills_the_same = old.table == new.table && old.row == new.row;
        let fits = |(a, b): (&OutputColumn, &OutputColumn)| {
            (a.name == b.name || fills_the_same) && widens(&a.ty, &b.ty)
        };
        old.fields.len() == new.fields.len() && old.fields.iter().zip(&new.fields).all(fits)
    }
}
