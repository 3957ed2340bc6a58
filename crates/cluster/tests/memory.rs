//! What it costs to keep many versions of the state, as the stream's window does.

use weir_cluster::{ClusterState, Command, Entry};
use weir_plan::{Column, Edit, Index, Table};
use weir_types::{IndexId, SequenceId, TableId, Type};

fn table(number: u32) -> [Edit; 2] {
    let (id, primary) = (TableId(20_000 + 2 * number), IndexId(20_001 + 2 * number));
    let table = Table {
        id,
        name: format!("t{number}"),
        belongs: Default::default(),
        columns: vec![Column::new("id", Type::Int8)],
        primary,
        checks: vec![],
        foreign_keys: vec![],
        comment: None,
        derivation: None,
        options: vec![],
        is_shadow: false,
        followed: None,
        on_commit: Default::default(),
        first_id: None,
        default_collation: Default::default(),
        row_security: Default::default(),
    };
    [table.into(), Index::new(primary, id, vec![0]).into()]
}

fn declare(edits: Vec<Edit>) -> Entry {
    let commands = vec![Command::Declare { base: 0, edits, migration: None }];
    Entry { commands, ..Entry::default() }
}

#[test]
fn a_version_of_the_state_costs_what_changed_and_says_so() {
    let mut state = ClusterState::default();
    state.apply(&declare((0..2000).flat_map(table).collect()));
    let entries = Vec::from_iter((2000..2100).map(|number| declare(table(number).into())));
    assert_cheap(state, &entries, 32 << 10);
}

/// Each of `entries` is counted for no less than it takes, and for no more than `most_bytes`.
fn assert_cheap(mut state: ClusterState, entries: &[Entry], most_bytes: usize) {
    let (mut versions, mut counted) = (vec![state.clone()], 0);
    let measured = allocation_counter::measure(|| {
        for entry in entries {
            state.apply(entry);
            counted += state.bytes_added_by(entry);
            versions.push(state.clone());
        }
    });
    let kept = measured.bytes_current as usize;
    assert!(kept <= counted && counted <= entries.len() * most_bytes, "{kept}, {counted}");
}

#[test]
fn a_draw_copies_no_more_among_many_sequences_than_it_says() {
    let draw = |number: u32| {
        let (sequence, to) = (SequenceId(20_000 + number % 5000), u64::from(number) + 1);
        Entry { commands: vec![Command::Reserve { sequence, from: 0, to }], ..Entry::default() }
    };
    let mut state = ClusterState::default();
    (0..5000).for_each(|number| state.apply(&draw(number)));
    let entries = Vec::from_iter((0..100).map(|number| draw(5000 + 47 * number)));
    assert_cheap(state, &entries, 8 << 10);
}
