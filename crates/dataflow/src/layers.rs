//! Tests that no modules of this crate, or of `views`, import each other in a cycle.
//!
//! A folder counts as one module to everything outside it, so folders are layers too. A name that a module only
//! re-exports counts as an import from the file that defines it. Tests may import anything.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The names of a module's folders and of its file. That of the crate's root is empty.
type Module = Vec<String>;

/// The modules of one crate.
#[derive(Default)]
struct Crate(BTreeMap<Module, Imports>);

/// The paths that one module names, each from the crate's root.
#[derive(Default)]
struct Imports {
    used: Vec<Vec<String>>,
    exported: Vec<Vec<String>>,
}

impl Crate {
    fn read(&mut self, folder: &Path, parent: &Module) {
        for entry in std::fs::read_dir(folder).unwrap() {
            let path = entry.unwrap().path();
            let mut module = parent.clone();
            match path.file_stem().unwrap().to_str().unwrap() {
                "tests" | "layers" => continue,
                "lib" | "mod" => {}
                name => module.push(name.into()),
            }
            match path.is_dir() {
                true => self.read(&path, &module),
                false => self.add(module, &std::fs::read_to_string(path).unwrap()),
            }
        }
    }

    fn add(&mut self, module: Module, source: &str) {
        let lines = source.lines().take_while(|line| !["mod tests {", "#[test]"].contains(line));
        let lines = lines.filter(|line| !line.trim_start().starts_with("//"));
        let code = Vec::from_iter(lines.flat_map(|line| line.split('"').step_by(2)));
        let code = code.join("\n").replace("pub(crate)", "pub").replace("pub(super)", "pub");
        let code = code.replace("::", " :: ");
        let code = code.replace(|it| !is_of_path(it), " ; ").replace(',', " , ");
        let code = code.replace('{', " { ").replace('}', " } ");
        let words = Vec::from_iter(code.split_whitespace());
        let mut imports = Imports::default();
        for at in 1..words.len() - 1 {
            let is_start = ["crate", "super", "self"].contains(&words[at]) && words[at - 1] != "::";
            if !is_start || words[at + 1] != "::" {
                continue;
            }
            for path in paths(&mut &words[at..], module.clone()) {
                let mentions = words.iter().filter(|word| **word == path[path.len() - 1]).count();
                let is_exported = words[..at].ends_with(&["pub", "use"]);
                imports.exported.extend(is_exported.then(|| path.clone()));
                imports.used.extend((!is_exported || mentions > 1).then_some(path));
            }
        }
        self.0.insert(module, imports);
    }

    /// The module that defines the item at `path`.
    fn definer<'a>(&'a self, path: &'a [String]) -> &'a [String] {
        let length = (0..=path.len()).rfind(|&it| self.0.contains_key(&path[..it])).unwrap();
        let exported = &self.0[&path[..length]].exported;
        let origin = exported.iter().find(|it| it.last() == path.get(length) && *it != path);
        origin.map_or(&path[..length], |origin| self.definer(origin))
    }

    /// The modules and folders that are on a cycle, or between two.
    fn cycles(&self) -> BTreeSet<String> {
        let mut edges = BTreeSet::new();
        for (from, imports) in &self.0 {
            for to in imports.used.iter().map(|path| self.definer(path)).filter(|to| to != from) {
                let shared = from.iter().zip(to).take_while(|(a, b)| a == b).count();
                let name = |module: &[String]| match module.get(..=shared) {
                    Some(sibling) => sibling.join("/"),
                    None => module.join("/") + "/mod",
                };
                edges.insert((name(from), name(to)));
            }
        }
        loop {
            let (importers, imported): (BTreeSet<_>, BTreeSet<_>) = edges.iter().cloned().unzip();
            if importers == imported {
                return importers;
            }
            edges.retain(|(from, to)| imported.contains(from) && importers.contains(to));
        }
    }
}

fn is_of_path(letter: char) -> bool {
    letter.is_alphanumeric() || letter.is_whitespace() || "_:{},*".contains(letter)
}

/// Takes one path, or a tree of them in braces, from the start of `words`. They are relative to `base`.
fn paths(words: &mut &[&str], mut base: Vec<String>) -> Vec<Vec<String>> {
    loop {
        match *words.split_off_first().unwrap() {
            "crate" => base.clear(),
            "super" => _ = base.pop(),
            "self" => {}
            "{" => {
                let mut all = Vec::new();
                while words[0] != "}" {
                    all.extend(paths(words, base.clone()));
                    *words = words.strip_prefix(&[","]).unwrap_or(words);
                }
                *words = &words[1..];
                return all;
            }
            name => base.push(name.into()),
        }
        let Some(rest) = words.strip_prefix(&["::"]) else { return vec![base] };
        *words = rest;
    }
}

#[test]
fn no_modules_import_each_other() {
    for name in ["dataflow", "views"] {
        let mut modules = Crate::default();
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../{name}/src"));
        modules.read(&folder, &Module::new());
        assert!(modules.0.values().filter(|it| !it.used.is_empty()).count() > 10);
        assert_eq!(modules.cycles(), BTreeSet::new(), "these modules of {name} are on a cycle");
    }
}

#[test]
fn a_cycle_is_found_through_reexports_folders_and_inline_paths() {
    let cycles = |last: &str| {
        let mut modules = Crate::default();
        let files = [
            ("", "mod a; pub use crate::a::{A, b::B};"),
            ("a", "mod b; pub use self::one::A;"),
            ("a/one", "pub struct A; use super::b::{self, B};"),
            ("a/b", "pub struct B;"),
            ("c", "fn c() { crate::A::new() }"),
            ("a/two", last),
        ];
        for (name, source) in files {
            modules.add(name.split_terminator('/').map(String::from).collect(), source);
        }
        Vec::from_iter(modules.cycles())
    };
    assert_eq!(cycles("use crate::{A, B};"), [""; 0]);
    assert_eq!(cycles("use crate::c;"), ["a", "c"]);
}
