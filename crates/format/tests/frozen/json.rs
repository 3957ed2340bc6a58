//! The rule for structs that are stored as JSON. Their fields go by name, and a reader passes over those that it lacks.

use std::collections::BTreeSet;

use crate::describe::members;

const DEFAULT: &str = " #[serde(default)]";
const DEFAULT_UNWRITTEN: &str = r#" #[serde(default, skip_serializing_if = "Option::is_none")]"#;
const UNWRITTEN: &str = r#" #[serde(skip_serializing_if = "Option::is_none")]"#;
const DEFAULT_LEFT_OUT: &str = r#" #[serde(default, skip_serializing_if = "is_default")]"#;

/// How `field` is read. It makes no difference whether a value is left out that a reader would assume.
fn as_read(field: &str) -> String {
    field.replace(DEFAULT_LEFT_OUT, DEFAULT).replace(UNWRITTEN, "")
}

/// Whether the `recorded` struct and its namesake among `types` can each read what the other writes.
pub fn is_kept(recorded: &str, types: &BTreeSet<String>) -> bool {
    // A variant, or a struct with options such as `deny_unknown_fields`, has more than a name before its fields.
    let name = recorded.split_once(" (").map(|it| it.0).filter(|it| !it.contains(' '));
    let Some(now) = name.and_then(|name| fields_of(name, types)) else { return false };
    let was = members(recorded);
    // A field that could always be read may begin to be written.
    let is_same = |old: &str, new: &str| {
        let (old, new) = (as_read(old), as_read(new));
        old == new || old.replace(" #[serde(default, skip_serializing)]", DEFAULT) == new
    };
    was.iter().all(|old| old.contains(": ") && now.iter().any(|new| is_same(old, new)))
        && now.iter().all(|new| was.iter().any(|old| is_same(old, new)) || has_default(new, types))
}

fn fields_of<'a>(name: &str, types: &'a BTreeSet<String>) -> Option<Vec<&'a str>> {
    types.iter().find(|line| line.starts_with(&format!("{name} ("))).map(|line| members(line))
}

fn has_default(field: &str, types: &BTreeSet<String>) -> bool {
    let field = as_read(field);
    let Some((_, ty)) = field.split_once(": ") else { return false };
    match ty.split_at(ty.find(" #[").unwrap_or(ty.len())) {
        (ty, "") => ty.starts_with("Option<"),
        (ty, " #[serde(flatten)]") => {
            fields_of(ty, types).is_some_and(|all| all.iter().all(|it| has_default(it, types)))
        }
        (_, options) => [DEFAULT, DEFAULT_UNWRITTEN].contains(&options),
    }
}

#[test]
fn a_field_keeps_its_name_and_type_and_a_new_one_has_a_default() {
    let keeps = |fields: &str| {
        let types =
            [format!("A ({fields})"), "Loose (z: Option<u8>)".into(), "Tight (z: u8)".into()];
        is_kept("A (x: u8, y: u8 #[serde(default)])", &types.into())
    };
    let allows = |field: &str| keeps(&format!("y: u8{DEFAULT}, {field}, x: u8"));
    assert!(allows("z: u8 #[serde(default)]"));
    assert!(allows("z: Option<u8>"));
    assert!(allows(&format!("z: Option<u8>{DEFAULT_UNWRITTEN}")));
    assert!(allows("more: Loose #[serde(flatten)]"));
    assert!(!allows("z: u8"));
    assert!(!allows("more: Tight #[serde(flatten)]"));
    assert!(!allows(r#"z: Option<u8> #[serde(with = "other")]"#));
    for x in ["", "x: u16", "w: Option<u8>", "x: u8 #[serde(default, skip_serializing)]"] {
        assert!(!keeps(&format!("{x}, y: u8{DEFAULT}")), "{x}");
    }
    assert!(!keeps("x: u8, y: u8"));
    assert!(keeps(&format!("x: u8, y: u8{DEFAULT_LEFT_OUT}")));
    assert!(!keeps(&format!("x: u8{DEFAULT_LEFT_OUT}, y: u8{DEFAULT}")));
    assert!(!is_kept("A (u8, bool)", &["A (bool, u8)".into()].into()));
    let strict = "A #[serde(deny_unknown_fields)]";
    assert!(!is_kept(&format!("{strict} ()"), &[format!("{strict} (z: Option<u8>)")].into()));
}
