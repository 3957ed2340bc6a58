//! The SQL that the project has already, sorted by the tables that it needs.

use std::fs;
use std::path::{Path, PathBuf};

use weir_expr::Function;

use crate::samples;

/// Statements, and those that make their tables.
pub struct Script {
    pub setup: Vec<String>,
    pub statements: Vec<String>,
}

/// The order is part of the meaning of saved inputs, so new ones go last.
const LOGIC_TESTS: [&str; 15] = [
    "aggregates",
    "constraints",
    "copy",
    "deferred",
    "joins",
    "order",
    "planner",
    "reads",
    "series",
    "sets",
    "subqueries",
    "dates_and_times",
    "transactions",
    "types",
    "writes",
];

pub fn all() -> Vec<Script> {
    let of_executor = |name| {
        let file = path(&format!("crates/exec/tests/exec/scripts/{name}.sql"));
        self_contained(statements_in(&file))
    };
    let mut all = vec![functions(), site(), of_binder()];
    all.extend(LOGIC_TESTS.map(logic_test));
    all.extend(["expressions", "foreign_keys", "queries", "schema", "writes"].map(of_executor));
    all
}

fn path(relative: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative)
}

fn read(file: &Path) -> String {
    fs::read_to_string(file).unwrap_or_else(|error| panic!("{}: {error}", file.display()))
}

fn statements_in(file: &Path) -> Vec<String> {
    let text = read(file);
    let lines = text.lines().map(|line| line.split("-- ").next().unwrap_or(line).trim());
    let text = lines.map(|line| format!("{line}\n")).collect::<String>();
    text.split(";\n").map(str::trim).filter(|text| !text.is_empty()).map(String::from).collect()
}

fn statements_under(folder: &str) -> Vec<String> {
    let entries = fs::read_dir(path(folder)).expect("the folder is in the repository");
    let mut files: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
    files.sort();
    files.iter().filter(|file| file.is_file()).flat_map(|file| statements_in(file)).collect()
}

fn of_binder() -> Script {
    let folder = "crates/sql/tests/sql/answers";
    let setup = statements_in(&path(folder).join("schema.sql"));
    Script { setup, statements: statements_under(folder) }
}

pub fn logic_test(name: &str) -> Script {
    let text = read(&path(&format!("tests/sql/{name}.slt")));
    let statement = |record: &str| {
        let is_head = |line: &str| line.starts_with("statement") || line.starts_with("query");
        let body = record.lines().skip_while(|line| !is_head(line)).skip(1);
        Vec::from_iter(body.take_while(|line| *line != "----")).join("\n")
    };
    self_contained(text.split("\n\n").map(statement).filter(|s| !s.is_empty()).collect())
}

/// Statements among which are those that make their tables.
fn self_contained(statements: Vec<String>) -> Script {
    let builds = |text: &&String| text.starts_with("CREATE") || text.starts_with("INSERT");
    let setup: Vec<_> = statements.iter().filter(builds).cloned().collect();
    // Under another name, what the setup has made can be made again.
    let rename = |text: String| match text.starts_with("CREATE") {
        true => text.replacen(" TABLE ", " TABLE new_", 1).replacen(" VIEW ", " VIEW new_", 1),
        false => text,
    };
    Script { setup, statements: statements.into_iter().map(rename).collect() }
}

/// Lanternpost's 300 views, each as a query and as itself.
fn site() -> Script {
    let folders = ["", "/views", "/large"].map(|name| format!("tools/lanternpost/sql{name}"));
    let all: Vec<_> = folders.iter().flat_map(|folder| statements_under(folder)).collect();
    let mut script = Script { setup: Vec::new(), statements: Vec::new() };
    script.setup.extend(all.iter().filter(|text| text.starts_with("CREATE TABLE")).cloned());
    let rows: Vec<_> = script.setup.iter().filter_map(|table| fill(table)).collect();
    script.setup.extend(rows);
    for view in all.iter().filter_map(|text| text.strip_prefix("CREATE MATERIALIZED VIEW ")) {
        let Some((head, query)) = view.split_once(" AS\n") else { continue };
        let name = head.split(' ').next().unwrap_or(head);
        let uses = [format!("FROM {name} "), format!("FROM {name}\n"), format!("JOIN {name} ")];
        if all.iter().any(|text| uses.iter().any(|phrase| text.contains(phrase))) {
            script.setup.push(format!("CREATE VIEW {name} AS {query}"));
        }
        script.statements.extend([query.into(), format!("CREATE MATERIALIZED VIEW new_{view}")]);
    }
    script
}

/// Three rows for a table that is defined with a column on each line.
fn fill(definition: &str) -> Option<String> {
    let name = definition.split(' ').nth(2)?;
    let value = |line: &str| match line.split_whitespace().nth(1)?.trim_end_matches(',') {
        "bigint" | "integer" | "smallint" | "int" | "text" => Some("n".to_owned()),
        "boolean" => Some("n > 1".to_owned()),
        other => samples::literal(other.split('(').next()?),
    };
    let values = Vec::from_iter(definition.lines().skip(1).filter_map(value)).join(", ");
    Some(format!("INSERT INTO {name} SELECT {values} FROM generate_series(1, 3) n"))
}

/// A call of each built-in function and operator.
fn functions() -> Script {
    let call = |function: Function| {
        let (name, signature) = (function.name(), format!("{function:?}"));
        let argument = |slot: &str| {
            let ty = slot.trim_end_matches(['.', '?']).replace('T', "int4");
            samples::literal(&ty).unwrap_or_else(|| "1".into())
        };
        let slots = signature[name.len() + 1..signature.len() - 1].split_terminator(", ");
        let arguments: Vec<_> = slots.map(argument).collect();
        match (name.contains(char::is_alphabetic), &arguments[..]) {
            (false, [left, right]) => format!("SELECT {left} {name} {right}"),
            (false, [operand]) => format!("SELECT {name} {operand}"),
            _ => {
                let name = name.rsplit(' ').next().unwrap_or(name);
                format!("SELECT \"{name}\"({})", arguments.join(", "))
            }
        }
    };
    let mut statements: Vec<_> = Function::all().map(call).collect();
    statements.sort();
    statements.dedup();
    Script { setup: Vec::new(), statements }
}
