//! No type that nodes send or store changes without a new version, and no version changes what an earlier one had.
//!
//! The types are found in the sources, so none can be left off a list. `N.txt` has a line for each struct, variant,
//! request and written-out serializer of version N. `scripts/record-formats` writes that of the newest.

mod describe;
mod json;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use weir_format::Version;

use crate::describe::{describe, ends_word};

/// Its files and requests are those of commands, which no node reads.
const BINARY: &str = "weir";

/// A private module whose types are stored only as JSON, and its crate.
const JSON_MODULE: &str = "../upstream/src/catalog";
const JSON_CRATE: &str = "../upstream";

/// These were never serialized. They were recorded because a struct has the same name.
const NAMESAKES: [&str; 2] =
    ["type Drawn = BTreeMap<UpstreamSequence, Vec<(i64, bool)>>;", "type Window = [f32; BUCKETS];"];

/// Requests that nobody sends or serves any more. An older node that sends one is refused, and does without.
const RETIRED: [&str; 5] = ["HasReached", "Leap", "Recall", "Recalled", "ShareTail"];

/// Types that have given way to others with the same encoding. The test of `SharedMap` shows that it has.
const RESPELLED: [(&str, &str); 2] = [
    ("Arc<BTreeMap<SequenceId, u64>>", "SharedMap<SequenceId, u64>"),
    ("Arc<BTreeMap<SequenceId, Course>>", "SharedMap<SequenceId, Course>"),
];

fn respelled(line: &str) -> String {
    RESPELLED.iter().fold(line.to_owned(), |line, (old, new)| line.replace(old, new))
}

fn is_retired(line: &str) -> bool {
    let name = line.strip_prefix("impl Request for ").unwrap_or(line).split(' ').next();
    name.is_some_and(|name| RETIRED.contains(&name))
}

fn sources_in(path: &str) -> Vec<String> {
    let mut sources = Vec::new();
    read_sources(Path::new(path), &mut sources);
    sources
}

fn read_sources(path: &Path, sources: &mut Vec<String>) {
    if path.file_stem().is_some_and(|name| name == "tests" || name == BINARY) {
        return;
    }
    if path.is_dir() {
        fs::read_dir(path).unwrap().for_each(|entry| read_sources(&entry.unwrap().path(), sources));
    } else if path.extension().is_some_and(|it| it == "rs") && path.iter().any(|it| it == "src") {
        sources.push(fs::read_to_string(path).unwrap());
    }
}

#[test]
fn the_types_are_those_that_were_recorded_for_each_version() {
    let [sources, json_sources] = ["..", JSON_MODULE].map(sources_in);
    for version in Version::FIRST.0..=Version::NEWEST.0 {
        let (found, path) = (describe(&sources, version), format!("tests/frozen/{version}.txt"));
        let is_newest = version == Version::NEWEST.0;
        if is_newest && std::env::var_os("WEIR_RECORD_FORMATS").is_some() {
            fs::write(&path, Vec::from_iter(found.iter().cloned()).join("\n") + "\n").unwrap();
        }
        let recorded =
            BTreeSet::from_iter(fs::read_to_string(&path).expect(&path).lines().map(respelled));
        let json_types = describe(&json_sources, version);
        let is_lost = |line: &&String| {
            !NAMESAKES.contains(&line.as_str())
                && !is_retired(line)
                && !json::is_kept(line, &json_types)
        };
        let lost = Vec::from_iter(recorded.difference(&found).filter(is_lost));
        let added = Vec::from_iter(found.difference(&recorded).filter(|_| is_newest));
        assert!(
            lost.is_empty() && added.is_empty(),
            "format {version} has changed; crates/format/src/lib.rs says what to do.\nWas: {lost:#?}\nIs: {added:#?}"
        );
    }
}

#[test]
fn no_message_holds_a_type_that_may_change_as_json_does() {
    let [json_types, all] =
        [JSON_MODULE, JSON_CRATE].map(|path| describe(&sources_in(path), Version::NEWEST.0));
    let named = json_types.iter().map(|it| it.strip_prefix("type ").unwrap_or(it));
    let names = BTreeSet::from_iter(named.filter_map(|it| it.split(' ').next()));
    assert!(names.contains("Shape"));
    for line in all.difference(&json_types) {
        assert!(!line.split(ends_word).any(|word| names.contains(word)), "{line}");
    }
}

#[test]
fn a_change_is_noticed_unless_it_belongs_to_a_later_version() {
    let source = "#[derive(Serialize)]\npub struct A { x: Id, y: bool }\ntype Id = u8;\n\
        #[derive(Deserialize)]\nenum B { C, D(A) }\nimpl Request for A {\n    type Reply = B;\n}";
    let keeps_version_2 = |old, new| {
        let [before, after] =
            [source.to_owned(), source.replace(old, new)].map(|it| describe(&[it], 2));
        before.is_subset(&after)
    };
    assert!(keeps_version_2("y: bool", r#"#[serde(with = "Since::<3>")] z: u8, y: bool"#));
    assert!(keeps_version_2("D(A)", "D(A), E"));
    assert!(!keeps_version_2("y: bool", r#"#[serde(with = "Since::<2>")] z: u8, y: bool"#));
    assert!(!keeps_version_2("y: bool", "y: bool, #[serde(default)] z: u8"));
    assert!(!keeps_version_2("x: Id, y: bool", "y: bool, x: Id"));
    assert!(!keeps_version_2("C, D", "E, C, D"));
    assert!(!keeps_version_2("u8", "u16"));
    assert!(!keeps_version_2("Reply = B", "Reply = Option<B>"));
}
