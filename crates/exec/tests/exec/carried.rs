//! A program outlasts the changes of the schema that would not change its plan, and no others.

use weir_exec::Program;
use weir_plan::{Catalog, Edit, Index, ObjectId, Table};
use weir_sql::Statement;
use weir_types::{IndexId, SqlState, Value};

use crate::database::{Database, bind};

const VIEWS: [&str; 3] = ["tallies", "ranked", "names"];

fn program(database: &Database, view: &str) -> Program {
    let (sql, catalog) =
        (format!("SELECT * FROM {view} WHERE k = $1"), database.snapshot.catalog());
    let Statement::Query { query, .. } = bind(&sql, catalog).unwrap() else { unreachable!() };
    Program::of(&query, catalog).unwrap()
}

/// The views whose reads must be planned again after `change`. The others' plans must be what they would get.
fn replanned(database: &mut Database, change: impl FnOnce(&mut Database)) -> Vec<&'static str> {
    let before = VIEWS.map(|view| (view, program(database, view)));
    change(database);
    let name = |program: &Program| {
        let mut name = Vec::new();
        program.name(&[Value::Int(1)], &mut name);
        name
    };
    let lost = before.into_iter().filter(|(view, old)| {
        let carried = old.carried_to(database.snapshot.catalog());
        carried.inspect(|it| assert_eq!(name(it), name(&program(database, view)))).is_none()
    });
    lost.map(|(view, _)| view).collect()
}

#[test]
fn only_the_reads_that_a_change_could_affect_are_planned_again() {
    let mut database = Database::after(
        "CREATE TABLE users (k int PRIMARY KEY, name text);
         CREATE TABLE posts (id int PRIMARY KEY, k int, author int);
         CREATE TABLE votes (id int PRIMARY KEY, k int, voter int);
         CREATE MATERIALIZED VIEW names WITH (key = 'k') AS SELECT k, name FROM users;
         CREATE MATERIALIZED VIEW tallies WITH (key = 'k') AS SELECT k, count(*) AS n FROM votes GROUP BY k;
         CREATE MATERIALIZED VIEW ranked WITH (key = 'k') AS
           SELECT p.k, id, n FROM posts p JOIN tallies t ON t.k = p.id ORDER BY n DESC",
    );
    let by_author = "CREATE MATERIALIZED VIEW best WITH (key = 'author') AS
        SELECT author, id, n FROM posts p JOIN tallies t ON t.k = p.id ORDER BY n";
    let steps: [(&str, &[&str]); 7] = [
        ("CREATE TABLE other (id int PRIMARY KEY)", &[]),
        ("CREATE MATERIALIZED VIEW again WITH (key = 'k') AS SELECT k FROM tallies", &[]),
        ("CREATE INDEX ON users (name)", &["names"]),
        ("ALTER TABLE posts ADD title text", &["ranked"]),
        (by_author, &["ranked"]),
        (
            "CREATE OR REPLACE MATERIALIZED VIEW names WITH (key = 'k') AS SELECT k, 'x'::text AS name FROM users",
            &["names"],
        ),
        ("DROP TABLE other", &[]),
    ];
    for (step, expected) in steps {
        let change = |database: &mut Database| drop(database.run(step).unwrap());
        assert_eq!(replanned(&mut database, change), expected, "{step}");
    }
}

#[test]
fn a_catalog_from_before_a_truncation_does_not_make_the_planner_panic() {
    let mut database = Database::after("CREATE TABLE t (id int PRIMARY KEY)");
    let old = database.snapshot.catalog().clone();
    let table = old.tables().next().unwrap();
    let (index, mut renewed) = (old.primary_key(table), Catalog::clone(&old));
    let primary = IndexId(old.ids().allocate());
    renewed.apply(&[
        Edit::Remove(ObjectId::Index(index.id)),
        Index { id: primary, ..Index::clone(index) }.into(),
        Table { primary, ..Table::clone(table) }.into(),
    ]);
    database.snapshot.set_catalog(renewed.into());
    let mut open = database.begin();
    open.transaction.set_catalog(old.clone());
    open.catalog = old;
    assert_eq!(open.run("SELECT * FROM t").unwrap_err().code, SqlState::SERIALIZATION_FAILURE);
}

#[test]
fn a_query_is_planned_again_when_a_view_that_served_some_of_its_parameters_is_dropped() {
    let mut database = Database::after(
        "CREATE TABLE products (id int PRIMARY KEY, shop int, price int);
         CREATE TABLE coupons (id int PRIMARY KEY, off int);
         CREATE TABLE items (id int PRIMARY KEY, product int, coupon int, quantity int, status int);
         CREATE INDEX ON products (shop); CREATE INDEX ON items (product, status); CREATE INDEX ON items (coupon);
         CREATE MATERIALIZED VIEW sold WITH (key = 'product') AS
           SELECT product, count(*) FROM items WHERE status = 1 GROUP BY product;
         CREATE MATERIALIZED VIEW revenue WITH (key = 'shop') AS
           SELECT p.shop, sum(i.quantity * p.price) AS gross, sum(i.quantity * c.off) AS off
           FROM items i JOIN products p ON p.id = i.product LEFT JOIN coupons c ON c.id = i.coupon
           WHERE i.status = 1 GROUP BY p.shop",
    );
    let sql = "SELECT sum(i.quantity * p.price) FROM items i JOIN products p ON p.id = i.product
        WHERE i.status = $1 AND p.shop = $2";
    let program =
        Program::of(&crate::learned::query(&database, sql), database.snapshot.catalog()).unwrap();
    assert_eq!(program.serving_reader().unwrap().0.name, "revenue");
    database.run("DROP MATERIALIZED VIEW revenue").unwrap();
    assert!(program.carried_to(database.snapshot.catalog()).is_none());
}
