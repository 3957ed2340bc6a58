//! What a client supplies to a statement: its parameters, or the lines of a `COPY`.

use std::sync::Arc;

use weir_plan::CopyIn;
use weir_sql::Statement;
use weir_types::{Row, Value};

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

/// A `COPY` that has begun. Its session holds the locks that keep its columns from changing.
#[derive(Clone)]
pub struct Copying(pub Arc<Binding>, pub Arc<Source>);

impl Copying {
    /// What it needs from the client, and makes of that.
    pub fn plan(&self) -> &CopyIn {
        let Statement::CopyIn(copy) = &self.0.statement else { unreachable!("it is a COPY") };
        copy
    }
}
