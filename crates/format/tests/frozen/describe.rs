//! Finds the serialized types in source text. It relies on rustfmt, which begins and ends each item in the first column.

use std::collections::BTreeSet;

/// What `sources` say of `version`: without the fields that were added later.
pub fn describe(sources: &[String], version: u32) -> BTreeSet<String> {
    let (mut lines, mut aliases) = (BTreeSet::new(), Vec::new());
    let mut macros = BTreeSet::new();
    for item in sources.iter().flat_map(|source| items(source)) {
        let (options, declaration) = take_attributes(&item);
        let is_derived = item[..item.len() - declaration.len()].contains("erialize");
        let (keyword, rest) = take_word(declaration);
        let (name, rest) = take_word(rest);
        let header = declaration.split(" {").next().unwrap_or_default();
        let traits = ["Request for ", "Serialize for ", " Deserialize<"];
        match keyword {
            "struct" if is_derived => {
                lines.insert(format!("{name}{options} {}", fields(rest, version)));
            }
            "enum" if is_derived => {
                for (index, variant) in members(rest).into_iter().enumerate() {
                    let (more, variant) = take_attributes(variant);
                    let (variant, rest) = take_word(variant);
                    let fields = fields(rest, version);
                    lines.insert(format!("{name}{options} {index:02} {variant}{more} {fields}"));
                }
            }
            "impl" if traits.iter().any(|name| header.contains(name)) => {
                lines.insert(declaration.to_owned());
            }
            "macro_rules" if ["Request for ", "Serialize"].iter().any(|it| rest.contains(it)) => {
                macros.insert(take_word(&rest[1..]).0.to_owned());
                lines.insert(declaration.to_owned());
            }
            call if macros.contains(call) => _ = lines.insert(declaration.to_owned()),
            "type" if name != "Result" => aliases.push((name.to_owned(), declaration.to_owned())),
            _ => {}
        }
    }
    let words = BTreeSet::from_iter(lines.iter().flat_map(|line| line.split(ends_word)));
    aliases.retain(|(name, _)| words.contains(&**name));
    lines.extend(aliases.into_iter().map(|(_, line)| line));
    lines
}

/// Each item as one line, without comments or visibility.
fn items(source: &str) -> Vec<String> {
    let lines = Vec::from_iter(source.lines().filter(|line| !line.trim_start().starts_with("//")));
    let items = lines.split_inclusive(|line| !line.starts_with(' ') && line.ends_with([';', '}']));
    let join = |lines: &[&str]| {
        let words = lines.iter().flat_map(|line| line.split_whitespace());
        let text = Vec::from_iter(words).join(" ");
        ["pub(crate) ", "pub(super) ", "pub "].iter().fold(text, |text, it| text.replace(it, ""))
    };
    // A constant can end on an indented line, and a blank one then sets the next item apart.
    let goes_on = |line: &&str, next: &&str| !line.is_empty() || next.starts_with(' ');
    items.flat_map(|lines| lines.chunk_by(goes_on)).map(join).collect()
}

/// The attributes for serde that `text` starts with, and what follows all of its attributes.
fn take_attributes(mut text: &str) -> (String, &str) {
    let mut options = String::new();
    while let Some((attribute, rest)) = text.strip_prefix("#[").and_then(|it| it.split_once(']')) {
        // That one only leaves the derived code for written-out serializers to call, and those are recorded.
        if attribute.starts_with("serde") && attribute != r#"serde(remote = "Self")"# {
            options += &format!(" #[{attribute}]");
        }
        text = rest.trim_start();
    }
    (options, text)
}

pub fn ends_word(c: char) -> bool {
    !c.is_alphanumeric() && c != '_'
}

fn take_word(text: &str) -> (&str, &str) {
    let text = text.trim_start();
    text.split_at(text.find(ends_word).unwrap_or(text.len()))
}

/// What commas divide within the outermost braces or parentheses.
pub fn members(text: &str) -> Vec<&str> {
    let Some((open, close)) = text.find(['{', '(']).zip(text.rfind(['}', ')'])) else {
        return Vec::new();
    };
    let mut depth = 0;
    let divides = |c| {
        depth += i32::from("{([<".contains(c)) - i32::from("})]>".contains(c));
        c == ',' && depth == 0
    };
    text[open + 1..close].split(divides).map(str::trim).filter(|it| !it.is_empty()).collect()
}

fn fields(text: &str, version: u32) -> String {
    let describe = |field| {
        let (options, field) = take_attributes(field);
        let since =
            options.split_once("Since::<").map(|(_, rest)| take_word(rest).0.parse().unwrap());
        let is_there = since.unwrap_or(0) <= version && !options.contains("(skip)");
        is_there.then(|| format!("{field}{options}"))
    };
    format!("({})", Vec::from_iter(members(text).into_iter().filter_map(describe)).join(", "))
}
