//! What a cutover could lose. It is refused unless its user has agreed to go without each kind of thing that it would.

use std::collections::BTreeSet;
use std::fmt::Display;

use itertools::Itertools;
use weir_types::{Error, Result, SqlState};

use crate::catalog::Shape;
use crate::unfit;

/// The setting that lists those kinds.
pub const CUTOVER_WITHOUT: &str = "weir.cutover_without";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Whatever it has committed since Weir last heard from it.
    Upstream,
    /// Unique indexes too.
    Constraints,
    Defaults,
    Sequences,
    Triggers,
    /// Row security too, which hides all rows if there is no policy.
    Policies,
    Rules,
    /// Those that sessions start with.
    Settings,
    /// Those that cannot be published.
    Tables,
    LargeObjects,
}

impl Kind {
    const ALL: [Kind; 10] = [
        Kind::Upstream,
        Kind::Constraints,
        Kind::Defaults,
        Kind::Sequences,
        Kind::Triggers,
        Kind::Policies,
        Kind::Rules,
        Kind::Settings,
        Kind::Tables,
        Kind::LargeObjects,
    ];

    fn word(self) -> &'static str {
        match self {
            Kind::Upstream => "upstream",
            Kind::Constraints => "constraints",
            Kind::Defaults => "defaults",
            Kind::Sequences => "sequences",
            Kind::Triggers => "triggers",
            Kind::Policies => "policies",
            Kind::Rules => "rules",
            Kind::Settings => "settings",
            Kind::Tables => "tables",
            Kind::LargeObjects => "large_objects",
        }
    }

    pub fn loss(self, message: String) -> Loss {
        Loss { kind: Some(self), message }
    }
}

/// Something that the upstream has, and that Weir would not.
pub struct Loss {
    /// There is none if it takes only a warning, as a plain index does.
    pub kind: Option<Kind>,
    pub message: String,
}

impl Loss {
    /// That of `what` the table of `shape` has at the upstream.
    pub fn of(kind: Option<Kind>, shape: &Shape, what: impl Display, reason: &str) -> Loss {
        Loss { kind, message: format!("table {} goes without {what}: {reason}", shape.name()) }
    }

    /// That of one of the things that the table of `shape` [leaves behind](crate::catalog::Dependents::left_behind).
    pub fn left_behind(shape: &Shape, what: &str) -> Loss {
        let kind = match what.split(' ').next() {
            Some("trigger") => Some(Kind::Triggers),
            Some("policy" | "row") => Some(Kind::Policies),
            Some("rule") => Some(Kind::Rules),
            Some("suspension") => Some(Kind::Constraints),
            _ => None,
        };
        Loss { kind, message: format!("table {} goes without {what}", shape.name()) }
    }

    pub fn warning(message: String) -> Loss {
        Loss { kind: None, message }
    }
}

/// The kinds of thing that a cutover may go without.
pub struct Waivers(BTreeSet<Kind>);

impl Waivers {
    /// Reads the value of [`CUTOVER_WITHOUT`].
    pub fn parse(list: &str) -> Result<Waivers> {
        let kind = |word: &str| {
            Kind::ALL.into_iter().find(|it| it.word().eq_ignore_ascii_case(word)).ok_or_else(|| {
                let message =
                    format!("invalid value for parameter \"{CUTOVER_WITHOUT}\": \"{word}\"");
                Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(format!(
                    "It lists any of: {}.",
                    Kind::ALL.map(Kind::word).join(", ")
                ))
            })
        };
        let words = list.split(',').map(str::trim).filter(|word| !word.is_empty());
        words.map(kind).try_collect().map(Waivers)
    }

    pub(crate) fn has(&self, kind: Kind) -> bool {
        self.0.contains(&kind)
    }

    /// Fails unless they cover all of `losses`.
    pub(crate) fn check(&self, losses: &[Loss]) -> Result<()> {
        let refused = losses.iter().filter(|it| it.kind.is_some_and(|it| !self.has(it)));
        let list = refused.map(|it| &it.message).join("; ");
        if list.is_empty() {
            return Ok(());
        }
        let kinds = losses.iter().filter_map(|it| it.kind).sorted().dedup();
        Err(unfit(format!("cannot drop the subscription without a loss: {list}")).with_hint(
            format!(
                "Mend that and try again, or accept the loss with SET {CUTOVER_WITHOUT} = '{}'.",
                kinds.map(Kind::word).join(", ")
            ),
        ))
    }
}
