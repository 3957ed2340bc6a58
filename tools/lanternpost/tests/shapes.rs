//! The shapes' checker against a real PostgreSQL: silent when it is right, and loud when it is not.

use std::time::Duration;

use clap::ValueEnum;
use lanternpost::shapes::{Checked, Round, Session, Shape, Videos};
use lanternpost::{Flaws, Target};
use weir_harness::Postgres;

const ROUND: Round = Round {
    rate: Some(1000.0),
    reads_per_write: 4.0,
    warm_up: Duration::ZERO,
    measured: Duration::from_millis(500),
    drain: Duration::from_secs(30),
    threads: 2,
    readers: 4,
    depth: 4,
    writers: 2,
};

/// Loads a small site, runs `damage` on it, and then checks a round of each shape.
fn check_after(damage: &str, shapes: &[Shape]) -> Vec<Checked> {
    let postgres = Postgres::start().unwrap();
    let (videos, target) = (Videos::new(7, 0.003).unwrap(), Target::postgres(&postgres));
    let mut session = Session::load(videos, target, vec![postgres.pid()]).unwrap();
    postgres.connect().unwrap().batch_execute(damage).unwrap();
    let check = |&shape| {
        let outcome = session.run(shape, &ROUND).unwrap();
        assert_eq!(outcome.flaws, Flaws::default());
        assert!((3..=4).contains(&(outcome.reads.count() / outcome.writes.count())));
        session.check(shape).unwrap()
    };
    shapes.iter().map(check).collect()
}

#[test]
fn right_answers_pass() {
    // Most of a check is waiting, so three sites share the shapes.
    let check = |shapes| {
        for checked in check_after("", shapes) {
            assert!(checked.under_load > 0 && checked.at_rest > 0, "{checked:?}");
            assert_eq!(checked.flaws, Flaws::default());
        }
    };
    std::thread::scope(|scope| {
        Shape::value_variants().chunks(3).for_each(|shapes| _ = scope.spawn(move || check(shapes)));
    });
}

#[test]
fn a_count_that_is_not_kept_is_stale() {
    let damage = "DROP TRIGGER count_like ON likes; DROP TRIGGER count_subscriber ON subscriptions";
    for Checked { flaws, .. } in
        check_after(damage, &[Shape::Count, Shape::HotPartner, Shape::Charts])
    {
        assert!(flaws.stale > 0 && flaws.wrong == 0, "{flaws:?}");
    }
}

#[test]
fn a_page_that_lacks_a_new_row_is_stale() {
    let damage = "CREATE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; \
                  CREATE TRIGGER ignore BEFORE INSERT ON comments FOR EACH ROW EXECUTE FUNCTION ignore(); \
                  CREATE TRIGGER ignore BEFORE INSERT ON videos FOR EACH ROW EXECUTE FUNCTION ignore()";
    for Checked { flaws, .. } in check_after(damage, &[Shape::FirstPage, Shape::Merge]) {
        assert!(flaws.stale > 0 && flaws.wrong == 0, "{flaws:?}");
    }
}

#[test]
fn a_page_of_genuine_rows_that_are_not_the_best_is_wrong() {
    let damage = "DELETE FROM videos WHERE id % 10 = 0";
    for Checked { flaws, .. } in check_after(damage, &[Shape::Ranked, Shape::RankedMerge]) {
        assert!(flaws.wrong > 0, "{flaws:?}");
    }
}
