//! Builds expressions twice, as SQL and through the resolver, and compares the two answers.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind};

use weir_harness::Postgres;
use weir_types::datetime::Zone;
use weir_types::{Result, Type, Value, check_size, fuel};

use super::allowed;
use super::values::Generator;
use crate::{Context, Expr, Resolver, Typed};

/// The sessions' zones: with summer time, half hours, half an hour of summer time, and a missing midnight.
const ZONES: [&str; 7] = [
    "UTC",
    "America/New_York",
    "Europe/Helsinki",
    "Asia/Kolkata",
    "Australia/Lord_Howe",
    "America/Sao_Paulo",
    "<-03:30>+03:30",
];

const PROBE: &str = "
    create extension pgcrypto;
    create extension pg_trgm;
    create extension citext;
    create schema more;
    create extension hstore schema more;
    create extension \"uuid-ossp\";
    create function probe(query text) returns text language plpgsql as $$
    declare answer text;
    begin
        -- Where it can be seen, hstore makes some operators of jsonb ambiguous.
        perform set_config('search_path', case when query ~ 'hstore|^[^(]| -> ' then 'public, more' else 'public' end, true);
        execute 'select pg_typeof(x) || '': '' || case when x is null then ''NULL'' else format(''%s'', x) end
                 from (select ' || query || ') t(x)' into answer;
        return answer;
    exception when others then
        -- PostgreSQL 15 gives a malformed hstore no code. This is that of later releases.
        return case when sqlerrm ~ '^(Syntax error near|Unexpected end of string)' then '42601' else sqlstate end;
    end $$";

const REFUSED: &str = "0A000";

/// An operand, as SQL and as we resolve it.
#[derive(Clone)]
pub struct Operand {
    pub sql: String,
    pub typed: Typed,
}

/// A type's name in a cast, where a bare `character` would mean `character(1)`.
pub fn spelled(ty: &Type) -> String {
    match ty {
        Type::Bpchar(None) => "bpchar".to_owned(),
        Type::Bit(None) => "\"bit\"".to_owned(),
        Type::Array(element) => spelled(element) + "[]",
        _ => ty.to_string(),
    }
}

impl Operand {
    pub fn new(ty: &Type, value: Value) -> Self {
        let literal = match &value {
            Value::Null => "NULL".to_owned(),
            _ => format!("'{}'", value.to_text(ty).replace('\'', "''")),
        };
        let cast = if *ty == Type::Unknown { String::new() } else { format!("::{}", spelled(ty)) };
        Self { sql: format!("({literal}{cast})"), typed: (Expr::Literal(value), ty.clone()) }
    }

    /// The same value as a literal of no type.
    pub fn untyped(self) -> Self {
        let value = self.typed.0.as_literal().filter(|value| !value.is_null());
        Self::new(&Type::Unknown, value.map(|value| value.to_text(&self.typed.1)).into())
    }
}

impl Generator {
    /// A valid value of a type, or now and then NULL.
    pub fn operand(&mut self, ty: &Type) -> Operand {
        if self.one_in(25) {
            return Operand::new(ty, Value::Null);
        }
        let value = (0..1000).find_map(|_| Value::parse_text(ty, &self.value(ty)).ok());
        Operand::new(ty, value.unwrap_or_else(|| panic!("no valid {ty} was generated")))
    }
}

struct Case {
    subject: String,
    sql: String,
    ours: String,
}

/// How the cases of one function, operator or cast came out.
#[derive(Default)]
struct Tally {
    agreed: usize,
    refused: usize,
    allowed: usize,
    wrong: usize,
}

/// The expressions of one session, and what we make of each. It derefs to their generator.
pub struct Cases {
    generator: Generator,
    zone: Zone,
    cases: Vec<Case>,
}

impl Deref for Cases {
    type Target = Generator;

    fn deref(&self) -> &Generator {
        &self.generator
    }
}

impl DerefMut for Cases {
    fn deref_mut(&mut self) -> &mut Generator {
        &mut self.generator
    }
}

impl Cases {
    /// Adds an expression. `subject` is what it tests, for the report.
    pub fn add(
        &mut self,
        subject: &str,
        sql: String,
        resolve: impl FnOnce(&mut Resolver) -> Result<Typed>,
    ) {
        let mut resolver = Resolver { zone: self.zone.clone(), ..Resolver::default() };
        let answer = catch_unwind(AssertUnwindSafe(|| {
            let (expr, ty) = resolve(&mut resolver)?;
            // The two servers would not read their clocks at the same instant.
            let value = if expr.uses_now() { None } else { Some(evaluate(&expr)?) };
            Ok((value, ty))
        }));
        let ours = match answer {
            Ok(Ok((None, _))) => return,
            Ok(Ok((Some(Value::Null), ty))) => format!("{}: NULL", ty.base()),
            Ok(Ok((Some(value), ty))) => {
                let mut text = bytes::BytesMut::new();
                value.write_text_in(&ty, &self.zone, &mut text);
                format!("{}: {}", ty.base(), String::from_utf8_lossy(&text))
            }
            // PostgreSQL's limit is a gigabyte, which it would spend seconds on building.
            Ok(Err(error)) if check_size(usize::MAX).as_ref() == Err(&error) => return,
            Ok(Err(error)) => error.code.to_string(),
            Err(_) => "a panic".to_owned(),
        };
        if ours.len() < 1 << 20 {
            self.cases.push(Case { subject: subject.to_owned(), sql, ours });
        }
    }
}

/// The value of `expr`. An attempt can run out of fuel at any step, and must then give nothing.
fn evaluate(expr: &Expr) -> Result<Value> {
    let (eval, meter) = (|| expr.eval(&[], &Context::default()), fuel::Meter::start());
    let outcome = eval();
    let cost = meter.spent().min(fuel::SLICE);
    for allowed in (1..cost).step_by((cost as usize / 32).max(16)) {
        let attempt = fuel::attempt(allowed, eval);
        assert!(attempt.is_none_or(|attempt| attempt == outcome), "on {allowed} units of fuel");
    }
    outcome
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

/// The seeds of this run. Each also chooses a zone, so the default has every zone once.
pub fn seeds() -> std::ops::Range<u64> {
    let first = setting("WEIR_FIRST_SEED", 0);
    first..first + setting("WEIR_SEEDS", ZONES.len() as u64)
}

/// Generates cases from each seed, and fails unless PostgreSQL agrees with all that we do not refuse.
/// Gives the subjects for which we refused every case.
pub fn compare(generate: impl Fn(&mut Cases)) -> Vec<String> {
    let postgres = Postgres::start().unwrap();
    let mut client = postgres.connect().unwrap();
    client.batch_execute(PROBE).unwrap();
    let mut tallies = BTreeMap::<String, Tally>::new();
    for seed in seeds() {
        let zone = ZONES[seed as usize % ZONES.len()];
        client.batch_execute(&format!("set time zone '{zone}'")).unwrap();
        let mut cases = Cases {
            generator: Generator::new(seed),
            zone: Zone::of_session(zone).unwrap(),
            cases: Vec::new(),
        };
        generate(&mut cases);
        let (refused, asked): (Vec<_>, Vec<_>) =
            cases.cases.into_iter().partition(|case| case.ours == REFUSED);
        for case in refused {
            tallies.entry(case.subject).or_default().refused += 1;
        }
        let queries: Vec<_> = asked.iter().map(|case| &case.sql).collect();
        let answers =
            client.query("select probe(query) from unnest($1::text[]) query", &[&queries]).unwrap();
        assert_eq!(answers.len(), asked.len());
        for (Case { subject, sql, ours }, answer) in asked.iter().zip(&answers) {
            let theirs: &str = answer.get(0);
            let tally = tallies.entry(subject.clone()).or_default();
            if ours == theirs {
                tally.agreed += 1;
            } else if allowed::differs_as_documented(subject, sql, ours, theirs) {
                tally.allowed += 1;
            } else {
                tally.wrong += 1;
                if tally.wrong as u64 <= setting("WEIR_EXAMPLES", 3) {
                    let line =
                        format!("{sql:.300} is {ours:.90}, not {theirs:.90} [{seed} {zone}]");
                    println!("{}", line.replace(char::is_control, "␣"));
                }
            }
        }
    }
    let total = |count: fn(&Tally) -> usize| tallies.values().map(count).sum::<usize>();
    let wrong = tallies.iter().filter(|(_, tally)| tally.wrong > 0);
    let wrong: Vec<_> =
        wrong.map(|(subject, tally)| format!("{subject} {}", tally.wrong)).collect();
    println!(
        "{} agreed, {} refused, {} differed as documented, {} wrong",
        total(|tally| tally.agreed),
        total(|tally| tally.refused),
        total(|tally| tally.allowed),
        total(|tally| tally.wrong),
    );
    assert!(wrong.is_empty(), "answers differ from PostgreSQL's: {}", wrong.join(", "));
    assert!(total(|tally| tally.agreed) > 0);
    tallies.into_iter().filter(|(_, tally)| tally.agreed == 0).map(|(subject, _)| subject).collect()
}
