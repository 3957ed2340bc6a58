//! The constraints and unique indexes that the cutover gives to tables.

use std::fmt;

use weir_expr::quote_ident;
use weir_plan::{Check, Index, Table, Timing};
use weir_types::{Error, Result, SqlState};

use super::Described;
use super::losses::{Kind, Loss};
use crate::catalog::{Defaults, Dependents, Meaning, Shape, UpstreamConstraint, UpstreamIndex};
use crate::editor::Editor;
use crate::indexes::has_index;
use crate::term::{Haste, Term};
use crate::{is_interruption, is_passing, query, unfit};

/// The most unique indexes of single partitions that a table is given. Here each of them holds all of its rows.
const MAX_PARTITION_KEYS: usize = 16;

/// A rule that a table is to be given.
#[derive(Clone)]
pub enum Rule {
    Unique(UpstreamIndex),
    NotNull(String),
    Constraint(UpstreamConstraint),
}

/// The unique indexes of single partitions that a table can have.
pub fn partition_keys(dependents: &Dependents) -> &[UpstreamIndex] {
    Some(&dependents.partition_keys[..])
        .filter(|it| it.len() <= MAX_PARTITION_KEYS)
        .unwrap_or_default()
}

/// The foreign keys of `tables`, or their other rules. A foreign key may refer to any unique key, and so comes later.
pub fn of(tables: &[Described], are_foreign_keys: bool) -> Vec<(&Shape, Rule)> {
    let mut rules = Vec::new();
    for (shape, dependents) in tables {
        let constraints =
            dependents.constraints.iter().filter(|it| it.is_foreign_key == are_foreign_keys);
        rules.extend(constraints.map(|it| (shape, Rule::Constraint(it.clone()))));
        if !are_foreign_keys {
            let indexes = dependents.indexes.iter().chain(&dependents.partition_keys);
            rules.extend(
                indexes.filter(|it| it.is_unique).map(|it| (shape, Rule::Unique(it.clone()))),
            );
            let required = shape
                .columns
                .iter()
                .filter(|it| it.not_null || dependents.required.contains(&it.name));
            rules.extend(required.map(|it| (shape, Rule::NotNull(it.name.clone()))));
        }
    }
    rules
}

/// Stages `rules`, and gives those that Weir cannot have.
pub fn stage(editor: &mut Editor, rules: &[(&Shape, Rule)]) -> Vec<Loss> {
    rules
        .iter()
        .filter_map(|(shape, rule)| Some(rule.loss(shape, &rule.stage(editor, shape).err()?)))
        .collect()
}

/// The keys and the rules that Weir can have, but that may judge some new row otherwise than the upstream would.
pub fn weakened(tables: &[Described]) -> Vec<Loss> {
    let loss = |shape, what: &dyn fmt::Display, error: Error| {
        Loss::of(
            Some(Kind::Constraints),
            shape,
            format!("the exact meaning of {what}"),
            &error.message,
        )
    };
    let keys = tables.iter().filter_map(|(shape, _)| {
        let names = shape.primary_key.iter().filter_map(|&it| Some(shape.column(it)?.name.clone()));
        Some(loss(shape, &"its primary key", check_equality(shape, &Vec::from_iter(names)).err()?))
    });
    let rules =
        [false, true].into_iter().flat_map(|it| of(tables, it)).filter_map(|(shape, rule)| {
            let error = match rule.meaning()? {
                meaning if meaning.needs_locale => {
                    unfit("Weir lacks its collation, encoding or operator class")
                }
                meaning => {
                    check_equality(shape, &meaning.columns).err().filter(|_| !rule.is_check())?
                }
            };
            Some(loss(shape, &rule, error))
        });
    keys.chain(rules).collect()
}

/// The checks of `table` that depend on the time zone, if some role at the upstream has its own. Here each has only one.
pub fn in_one_zone(editor: &Editor, term: &Term, shape: &Shape, table: &Table) -> Vec<Loss> {
    let checks = table.checks.iter().filter(|it| it.definition.uses_zone);
    let loss = |check: &Check| {
        let defaults = Defaults::of(&editor.draft().origin().state, term.id)?;
        let role = quote_ident(defaults.role_in_another_zone()?);
        let what = format!("the exact meaning of constraint {}", quote_ident(&check.name));
        let reason = format!("it goes by the database's time zone, and role {role} has another");
        Some(Loss::of(Some(Kind::Constraints), shape, what, &reason))
    };
    checks.filter_map(loss).collect()
}

/// The rules that the upstream's rows meet there, and break here.
pub async fn broken(term: &Term, tables: &[Described]) -> Result<Vec<Loss>> {
    let mut losses = Vec::new();
    for (shape, rule) in of(tables, false) {
        let Some(breach) = rule.breach(shape) else { continue };
        match query::rows(term, &format!("SELECT 1 FROM {} {breach} LIMIT 1", shape.name())).await {
            Ok(rows) if rows.is_empty() => {}
            Ok(_) => {
                losses.push(rule.loss(shape, &unfit("as Weir computes it, some rows break it")))
            }
            Err(error) if is_passing(&error) => return Err(error),
            Err(error) => losses.push(rule.loss(shape, &error)),
        }
    }
    Ok(losses)
}

/// Adds `rules`, which are checked against the rows. They share one migration, unless some row breaks one.
pub async fn impose(term: &Term, rules: &[(&Shape, Rule)]) -> Result<Vec<Loss>> {
    let (mut parts, mut losses) = (vec![rules], Vec::new());
    while let Some(part) = parts.pop() {
        match (term.alter(Haste::MayWait, |editor| Ok(stage(editor, part))).await, part) {
            (Ok(more), _) => losses.extend(more),
            (Err(error), []) => return Err(error),
            // Fewer rules may need less memory, and one that is `NOT VALID` needs none.
            (Err(error), _) if is_interruption(&error) && error.code != SqlState::OUT_OF_MEMORY => {
                return Err(error);
            }
            (Err(error), [(shape, rule)]) => {
                losses.push(impose_on_new_rows(term, shape, rule, &error).await?)
            }
            (Err(_), _) => parts.extend(part.chunks(part.len().div_ceil(2)).rev()),
        }
    }
    Ok(losses)
}

/// Some row breaks `rule` with `error`, as it may if the upstream's triggers were off, or if a filter has left out its parent.
async fn impose_on_new_rows(
    term: &Term,
    shape: &Shape,
    rule: &Rule,
    error: &Error,
) -> Result<Loss> {
    let Rule::Constraint(mut constraint) = rule.clone() else {
        return if is_interruption(error) {
            Err(error.clone())
        } else {
            Ok(rule.loss(shape, error))
        };
    };
    constraint.definition += " NOT VALID";
    let weaker = Rule::Constraint(constraint);
    match term.alter(Haste::MayWait, |editor| weaker.stage(editor, shape)).await {
        Ok(()) => Ok(Loss::warning(format!(
            "{rule} of table {} is NOT VALID: {}",
            shape.name(),
            error.message
        ))),
        Err(failure) if is_interruption(&failure) => Err(failure),
        Err(_) => Ok(rule.loss(shape, error)),
    }
}

/// Fails if any of `columns` is text only here.
fn check_types(shape: &Shape, columns: &[String]) -> Result<()> {
    match shape.columns.iter().find(|it| it.becomes_text() && columns.contains(&it.name)) {
        Some(it) => Err(unfit(format!(
            "column \"{}\" is text, since Weir lacks type {}",
            it.name, it.type_name
        ))),
        None => Ok(()),
    }
}

/// Fails unless Weir finds the same values of these `columns` equal as the upstream does.
fn check_equality(shape: &Shape, columns: &[String]) -> Result<()> {
    let has_citext = shape.columns.iter().any(|it| it.is_citext() && columns.contains(&it.name));
    match crate::marks::default_of(shape).lacks_citext().filter(|_| has_citext) {
        Some(name) => Err(unfit(format!("Weir compares citext by Unicode's cases, not by {name}"))),
        None => check_types(shape, columns),
    }
}

impl Rule {
    fn meaning(&self) -> Option<&Meaning> {
        match self {
            Rule::Unique(index) => Some(&index.meaning),
            Rule::Constraint(constraint) => Some(&constraint.meaning),
            Rule::NotNull(_) => None,
        }
    }

    /// The clauses of a query for the rows that break it, unless none can.
    fn breach(&self, shape: &Shape) -> Option<String> {
        let Rule::NotNull(name) = self else { return self.meaning()?.breach.clone() };
        // An outer join can put NULL in a column whose domain is `NOT NULL`.
        let is_enforced = shape.columns.iter().any(|it| it.name == *name && it.not_null);
        (!is_enforced).then(|| format!("WHERE {} IS NULL", quote_ident(name)))
    }

    /// A key over text that stands for another type still stops most duplicates. A check would refuse valid rows.
    fn is_check(&self) -> bool {
        matches!(self, Rule::Constraint(it) if !it.is_foreign_key)
    }

    fn loss(&self, shape: &Shape, error: &Error) -> Loss {
        Loss::of(Some(Kind::Constraints), shape, self, &error.message)
    }

    /// Does nothing if the table has the rule already.
    fn stage(&self, editor: &mut Editor, shape: &Shape) -> Result<()> {
        self.meaning()
            .filter(|_| self.is_check())
            .map_or(Ok(()), |it| check_types(shape, &it.columns))?;
        let (table, alter) = (editor.table(shape)?, format!("ALTER TABLE {}", shape.name()));
        match self {
            Rule::NotNull(column)
                if table.visible_columns().any(|(_, it)| it.name == *column && it.not_null) => {}
            Rule::NotNull(column) => {
                editor.run(&format!("{alter} ALTER {} SET NOT NULL", quote_ident(column)))?
            }
            Rule::Constraint(wanted) if table.checks.iter().any(|it| it.name == wanted.name) => {}
            Rule::Constraint(wanted)
                if table.foreign_keys.iter().any(|it| it.name == wanted.name) => {}
            Rule::Constraint(wanted) if wanted.definition.is_empty() => {
                return Err(unfit("it holds for only one partition, or for a part of a value"));
            }
            Rule::Constraint(UpstreamConstraint { name, definition, .. }) => {
                editor.run_as_upstream(
                    &table,
                    &format!("{alter} ADD CONSTRAINT {} {definition}", quote_ident(name)),
                )?;
            }
            Rule::Unique(wanted) => {
                let index =
                    editor.index(shape, &wanted.name).filter(|_| has_index(editor, shape, wanted));
                let mut index =
                    Index::clone(&*index.ok_or_else(|| unfit("Weir could not make that index"))?);
                *index.partial.as_mut().map_or(&mut index.unique, |partial| &mut partial.unique) =
                    wanted.timing == Timing::NotDeferrable;
                if index.partial.is_some() && wanted.timing != Timing::NotDeferrable {
                    return Err(unfit("it is deferrable, and holds for only one partition"));
                }
                (index.clauses.timing, index.clauses.equates_nulls) =
                    (wanted.timing, wanted.equates_nulls());
                editor.put(Index { constraint: wanted.is_constraint, ..index });
            }
        }
        Ok(())
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Rule::Unique(index) => write!(f, "the uniqueness of {}", quote_ident(&index.name)),
            Rule::NotNull(column) => write!(f, "NOT NULL on column {}", quote_ident(column)),
            Rule::Constraint(it) => write!(f, "constraint {}", quote_ident(&it.name)),
        }
    }
}
