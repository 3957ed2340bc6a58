//! Commands are compare-and-swap: of two that race, the second is refused.

use std::sync::Arc;

use weir_cluster::{Adjustment, Backfill, ClusterState, Command, Migration, MigrationId};
use weir_plan::{Edit, Object, ObjectId, Sequence};
use weir_types::{Error, IndexId, SequenceId, Type};

/// Applies `command`, and checks that it could not be applied again.
fn once(state: &mut ClusterState, command: Command) {
    state.check(&command).unwrap();
    state.apply_command(&command);
    assert!(state.check(&command).is_err(), "{command:?} could be repeated");
}

fn placed() -> ClusterState {
    let mut state = ClusterState::default();
    once(&mut state, Command::Init { id: 1, voters: vec![], workers: 1 });
    assert!(state.check(&Command::Declare { base: 0, edits: vec![], migration: None }).is_err());
    let adjustments = vec![Adjustment::Place(vec![vec![]; 32])];
    once(&mut state, Command::Adjust { base: 1, adjustments });
    state
}

fn declare(state: &mut ClusterState, index: IndexId) -> MigrationId {
    let base = state.catalog.version();
    let migration = Some(Migration { backfill: vec![index], ..Migration::default() });
    once(state, Command::Declare { base, edits: vec![], migration });
    MigrationId::declared_on(base)
}

#[test]
fn a_migration_is_published_only_after_its_backfill_is_done() {
    let (mut state, index) = (placed(), IndexId(1));
    let id = declare(&mut state, index);
    state.apply_command(&Command::Backfill(index, Backfill { rows: 7, ..Backfill::default() }));
    assert!(state.check(&Command::Publish(id)).is_err());
    once(&mut state, Command::Backfill(index, Backfill { done: true, ..Backfill::default() }));
    once(&mut state, Command::Publish(id));
}

#[test]
fn an_aborted_migration_leaves_its_reason() {
    let mut state = placed();
    let (id, reason) = (declare(&mut state, IndexId(1)), Error::unsupported("this"));
    once(&mut state, Command::Abort(id, reason.clone()));
    assert_eq!(state.abort_reason(id), Some(&reason));
}

#[test]
fn a_failure_that_is_forgotten_does_not_read_as_a_success() {
    let mut state = placed();
    let failed = declare(&mut state, IndexId(1));
    once(&mut state, Command::Abort(failed, Error::unsupported("this")));
    for _ in 0..1000 {
        let id = declare(&mut state, IndexId(1));
        assert_eq!(state.outcome(id), None);
        state.apply_command(&Command::Publish(id));
        assert_eq!(state.outcome(id), Some(Ok(())));
    }
    assert_eq!(state.outcome(failed), None);
}

#[test]
fn no_value_of_a_sequence_is_reserved_twice() {
    let (mut state, sequence) = (placed(), SequenceId(1));
    assert!(state.check(&Command::Reserve { sequence, from: 0, to: 32 }).is_err());
    let (name, ty, owner) = ("s".to_owned(), Type::Int8, None);
    let made = Sequence {
        comment: None,
        id: sequence,
        name,
        belongs: Default::default(),
        ty,
        start: 1,
        increment: 1,
        min: 1,
        max: 99,
        owner,
        cache: None,
        cycle: false,
        restart: None,
    };
    let edits = vec![Edit::Put(Object::Sequence(Arc::new(made)))];
    once(&mut state, Command::Declare { base: 0, edits, migration: None });
    once(&mut state, Command::Reserve { sequence, from: 0, to: 32 });
    once(&mut state, Command::Reserve { sequence, from: 32, to: 64 });
    assert_eq!(state.drawn(sequence), 64);
}

/// A transaction whose locks have lapsed may still draw from one.
#[test]
fn a_dropped_sequence_goes_on_until_it_is_forgotten_and_never_starts_over() {
    fn edit(state: &mut ClusterState, edit: Edit) {
        let base = state.catalog.version();
        once(state, Command::Declare { base, edits: vec![edit], migration: None });
    }
    let made = |id| Edit::Put(Object::Sequence(Arc::new(Sequence::new(id, format!("s{}", id.0)))));
    let dropped = |id| Edit::Remove(ObjectId::Sequence(id));
    let come_and_go = |state: &mut ClusterState, first| {
        let ids = (first..first + 260).map(SequenceId);
        ids.flat_map(|id| [made(id), dropped(id)]).for_each(|it| edit(state, it));
    };
    let (mut state, sequence) = (placed(), SequenceId(1));
    edit(&mut state, made(sequence));
    once(&mut state, Command::Reserve { sequence, from: 0, to: 32 });
    // These are more than the cluster remembers, and all have higher ids.
    come_and_go(&mut state, 1000);
    edit(&mut state, dropped(sequence));
    once(&mut state, Command::Reserve { sequence, from: 32, to: 64 });
    come_and_go(&mut state, 2000);
    for from in [0, 64] {
        assert!(state.check(&Command::Reserve { sequence, from, to: 96 }).is_err(), "from {from}");
    }
}
