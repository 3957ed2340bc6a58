//! The model is right about SQL: a real PostgreSQL gives every reply that it expects.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use weir_harness::{Postgres, text_rows};

use super::*;
use crate::model::{Query, Reply, Shape, Source, Statement};
use crate::script::Script;
use crate::sql::{self, Sql};

#[test]
fn postgresql_agrees_with_the_model() {
    let postgres = Postgres::start().unwrap();
    let mut client = postgres.connect().unwrap();
    client.batch_execute(&sql::tables().join(";")).unwrap();
    let drawn = all().map(Shape::Drawn).collect_vec();
    let mut answers = BTreeSet::new();
    // Earlier rounds stay in the tables, where they must make no difference.
    for round in 1..=5 {
        let mut script = Script { round, group: 0, rng: StdRng::seed_from_u64(round as u64) };
        let mut state = State::default();
        for write in chain([Statement::Open], (0..60).map(|_| script.write())).collect_vec() {
            let succeeded = client.batch_execute(&Sql::of(round, &write).with_literals()).is_ok();
            assert_eq!(succeeded, matches!(state.run(round, &write), Reply::Rows(_)), "{write:?}");
            let full = chain(&Shape::ALL, &drawn).map(|shape| Query::all(*shape, Source::OneOff));
            for query in full.chain((0..10).map(|_| script.further_query(&drawn))) {
                let shape = query.shape;
                let select = Statement::Select(Query { source: Source::OneOff, ..query });
                let text = Sql::of(round, &select).with_literals();
                let number = |value: Option<String>| value.unwrap().parse::<i64>().unwrap();
                let rows = text_rows(&mut client, &text).unwrap().into_iter();
                let rows = rows.map(|row| row.into_iter().map(number).collect_vec());
                let rows = rows.sorted().collect_vec();
                assert_eq!(Reply::Rows(rows.clone()), state.run(round, &select), "{text}");
                answers.insert((shape, rows));
            }
        }
    }
    for shape in drawn {
        let different = answers.iter().filter(|(of, _)| *of == shape).count();
        assert!(different >= 10, "the writes hardly ever change {shape:?}");
    }
}
