//! Types the tutorial into a shell and `psql`, and requires the output that it shows. The example
//! site, to which it leads, must then fit into the same cluster. `WEIR_INSTALLED` may name another binary to try.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;

use rustix::process::{Pid, Signal, kill_process_group};
use weir_harness::{PATIENCE, Ports};

const TUTORIAL: &str = include_str!("../../../docs/tutorial.md");
const SITE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/site/schema.sql");
const DONE: &str = "that-was-all";

/// Something to type after a prompt, and the lines that follow. One that ends in `...` may go on.
struct Step<'a> {
    prompt: &'a str,
    typed: String,
    shown: Vec<&'a str>,
}

fn steps(tutorial: &str) -> Vec<Step<'_>> {
    let blocks = tutorial.split("```").filter_map(|block| block.strip_prefix("console\n"));
    let mut steps: Vec<Step> = Vec::new();
    for line in blocks.flat_map(str::lines) {
        match line.split_once(' ') {
            Some((prompt @ ("$" | "weir=>"), typed)) => {
                steps.push(Step { prompt, typed: typed.to_owned(), shown: Vec::new() });
            }
            Some(("weir->", more)) => steps.last_mut().unwrap().typed += more,
            _ => steps.last_mut().unwrap().shown.push(line),
        }
    }
    steps
}

/// A program that is typed at. It and all that it starts end when this is dropped.
struct Terminal {
    program: Child,
    /// How to make it print a word.
    echo: &'static str,
    lines: mpsc::Receiver<String>,
}

impl Terminal {
    fn open(command: &mut Command, echo: &'static str) -> Terminal {
        let (screen, output) = std::io::pipe().unwrap();
        command.stdin(Stdio::piped()).stdout(output.try_clone().unwrap()).stderr(output);
        let program = command.process_group(0).spawn().unwrap();
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            let mut screen = BufReader::new(screen).lines().map_while(Result::ok);
            screen.try_for_each(|line| sender.send(line.trim_end().to_owned()))
        });
        Terminal { program, echo, lines }
    }

    fn play(&mut self, step: &Step) {
        self.expect(&step.typed, &step.shown, step);
        self.expect(&format!("{} {DONE}", self.echo), &[DONE], step);
    }

    fn expect(&mut self, typed: &str, shown: &[&str], step: &Step) {
        writeln!(self.program.stdin.as_ref().unwrap(), "{typed}").unwrap();
        for &shown in shown {
            let mut lines = std::iter::from_fn(|| self.lines.recv_timeout(PATIENCE).ok());
            let line = lines.find(|line| !line.is_empty()).unwrap_or_default();
            let begins = shown.strip_suffix("...").is_some_and(|start| line.starts_with(start));
            assert!(begins || line == shown, "{}\nprinted {line:?}, not {shown:?}", step.typed);
        }
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.program), Signal::KILL);
        let _ = self.program.wait();
    }
}

/// Plays a page of the manual, and then whatever `more` types into its shell, given the port and the URL.
fn play(page: &str, more: impl FnOnce(&mut Terminal, u16, &str)) {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim(18).unwrap());
    let [sql, http] = [0, 2].map(|offset| ports.address(offset).port());
    let tutorial = page
        .replace("-p 5455", &format!("-p {sql}"))
        .replace(":5457/", &format!(":{http}/"))
        .replace("$ weir up", &format!("$ weir up --port {sql}"));
    let binary = std::env::var("WEIR_INSTALLED").unwrap_or(env!("CARGO_BIN_EXE_weir").into());
    let binaries = Path::new(&binary).parent().unwrap();
    let path = format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap());

    let mut shell = Terminal::open(Command::new("sh").current_dir(&dir).env("PATH", path), "echo");
    let target = format!("postgresql://weir@127.0.0.1:{sql}/weir");
    let connect = || Terminal::open(Command::new("psql").args(["--no-psqlrc", &target]), "\\echo");
    let mut psql = None;
    let steps = steps(&tutorial);
    assert!(steps.len() >= 20, "the tutorial was not understood");
    for step in &steps {
        match step.prompt {
            "$" => shell.play(step),
            _ => psql.get_or_insert_with(connect).play(step),
        }
    }

    more(&mut shell, sql, &target);
}

#[test]
fn the_recipes_show_what_happens() {
    play(include_str!("../../../docs/recipes.md"), |_, _, _| {});
}

#[test]
fn the_tutorial_shows_what_happens() {
    play(TUTORIAL, add_the_example_site);
}

fn add_the_example_site(shell: &mut Terminal, sql: u16, target: &str) {
    for (typed, shown) in [
        (format!("weir up --port {sql} &"), vec!["ready: ..."]),
        (format!("weir migrate '{SITE}' --url {target} >/dev/null 2>&1; echo $?"), vec!["0"]),
        ("kill $! && wait".to_owned(), vec![]),
    ] {
        shell.play(&Step { prompt: "$", typed, shown });
    }
}
