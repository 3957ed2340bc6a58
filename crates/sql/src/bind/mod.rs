//! Syntax trees to plans.
#![allow(dead_code)]

use pg_query::Node;
use pg_query::protobuf::{RangeVar, TypeName};
use weir_expr::Expr;
use weir_plan::{Catalog, Column, Query, Table};
use weir_types::{Result, Type};

use crate::{Bound, Parsed};

/// What a statement can ask about the session that it runs in.
pub trait Environment {
    /// The value of a setting, as `SHOW` gives it. `session_authorization` is the user's name.
    fn setting(&self, name: &str) -> Option<String>;
}

/// Binds a statement. `params` are the types that the client declared for the first parameters;
/// `Type::Unknown` leaves one to be inferred.
pub fn bind(
    _parsed: &Parsed,
    _catalog: &Catalog,
    _params: &[Type],
    _environment: &dyn Environment,
) -> Result<Bound> {
    todo!()
}

/// The arguments of an `EXECUTE`, which cannot be bound until the parameters' types are known.
#[derive(Clone, Debug)]
pub struct Arguments(Vec<Node>);

impl Arguments {
    /// An expression, naming no columns, for each of the prepared statement's `params`.
    pub fn bind(&self, _params: &[Type], _catalog: &Catalog) -> Result<Vec<Expr>> {
        todo!()
    }
}

/// The type that `name` names.
pub(crate) fn type_name(_name: &TypeName) -> Result<Type> {
    todo!()
}

/// The name of a relation without its schema, which must be `public`.
pub(crate) fn relation_name(_relation: &RangeVar) -> Result<&str> {
    todo!()
}

/// A column's `DEFAULT`.
pub(crate) fn default(_node: &Node, _column: &Column, _catalog: &Catalog) -> Result<Expr> {
    todo!()
}

/// A `CHECK` on the rows of `table`, which need not be in the catalog yet.
pub(crate) fn check(_node: &Node, _table: &Table, _catalog: &Catalog) -> Result<Expr> {
    todo!()
}

/// A view's query. Plain views that it names are inlined, and materialized ones are not.
pub(crate) fn view(_node: &Node, _catalog: &Catalog) -> Result<ViewQuery> {
    todo!()
}

/// A view's query, and what it depends on.
pub(crate) struct ViewQuery {
    pub query: Query,
    /// The tables and views that its text names, which the optimized plan may no longer show.
    pub uses: Vec<weir_plan::ObjectId>,
}
