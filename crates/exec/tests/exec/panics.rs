//! A bug that a statement meets in the executor fails only that statement.

use futures::TryStreamExt;
use futures::executor::block_on;
use weir_expr::{Context, Expr};
use weir_sql::Statement;
use weir_types::SqlState;

use crate::database::{Database, bind};

#[test]
fn a_plan_that_names_a_missing_column_fails_its_statement_and_changes_nothing() {
    let database = Database::after("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    let (mut open, context) = (database.begin(), &Context::default());
    let bound = |sql| bind(sql, database.snapshot.catalog()).unwrap();

    let Statement::Query { mut query, .. } = bound("SELECT * FROM generate_series(1, 3)") else {
        panic!("it is a query")
    };
    query.plan = query.plan.filter(Expr::Column(9));
    let read = block_on(async {
        open.transaction.query(&query, context).await?.try_collect::<Vec<_>>().await
    });
    assert_eq!(read.unwrap_err().code, SqlState::INTERNAL_ERROR);

    let Statement::Insert(mut insert) = bound("INSERT INTO t VALUES (2) RETURNING id") else {
        panic!("it is an insert")
    };
    insert.returning.as_mut().unwrap().exprs[0] = Expr::Column(9);
    let written = block_on(open.transaction.insert(&insert, context));
    assert_eq!(written.unwrap_err().code, SqlState::INTERNAL_ERROR);
    assert_eq!(open.run("SELECT * FROM t").unwrap(), ["1"]);
}
