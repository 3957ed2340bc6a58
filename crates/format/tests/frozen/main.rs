//! No type that nodes send or store changes without a new version, and no version changes what an earlier one had.
//!
//! The types are found in the sources, so none can be left off a list. `N.txt` has a line for each struct, variant,
//! request and written-out serializer of version N. `scripts/record-formats` writes that of the newest.

mod describe;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use weir_format::Version;

use crate::describe::describe;

/// Its files and requests are those of commands, which no node reads.
const BINARY: &str = "weir";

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
    let mut sources = Vec::new();
    read_sources(Path::new(".."), &mut sources);
    for version in Version::FIRST.0..=Version::NEWEST.0 {
        let (found, path) = (describe(&sources, version), format!("tests/frozen/{version}.txt"));
        let is_newest = version == Version::NEWEST.0;
        if is_newest && std::env::var_os("WEIR_RECORD_FORMATS").is_some() {
            fs::write(&path, Vec::from_iter(found.iter().cloned()).join("\n") + "\n").unwrap();
        }
        let recorded =
            BTreeSet::from_iter(fs::read_to_string(&path).expect(&path).lines().map(String::from));
        let lost = Vec::from_iter(recorded.difference(&found));
        let added = Vec::from_iter(found.difference(&recorded).filter(|_| is_newest));
        assert!(
            lost.is_empty() && added.is_empty(),
            "format {version} has changed; crates/format/src/lib.rs says what to do.\nWas: {lost:#?}\nIs: {added:#?}"
        );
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
