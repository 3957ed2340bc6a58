//! Checks that an edited text means what its definition does, and finds by trial which strings are labels or instants.

use weir_expr::{CastContext, Expr, Resolver};
use weir_plan::Definition;
use weir_types::datetime::Zone;
use weir_types::{Type, Value};

use super::edits::{Edits, quoted};
use super::{Meaning, meaning_of};
use crate::bind::definition::Text;

/// How many literals are tried one at a time, to find which of them are instants.
const MAX_TRIED_LITERALS: usize = 64;
/// How many are tried in every combination, to find which of them are labels.
const MAX_TRIED_LABELS: usize = 6;

impl Edits<'_> {
    /// The text, if it comes to `wanted`. Its instants are given offsets, so that it does in any zone.
    pub(super) fn verified<T: PartialEq>(
        mut self,
        wanted: &T,
        meaning: Meaning<T>,
    ) -> Option<String> {
        let zone = &self.definition.zone;
        let holds = |edits: &Edits| {
            meaning_of(&edits.text(), (zone, edits.viewpoint), meaning).as_ref() == Some(wanted)
        };
        // Each bit keeps one of the strings as it is, for it may be plain text.
        let labels = self.old_labels();
        let relabelled = |kept: usize| {
            let mut edits = self.clone();
            for (nth, &(at, ref label)) in labels.iter().enumerate() {
                if nth >= MAX_TRIED_LABELS || kept >> nth & 1 == 0 {
                    edits.replace(at..at + 1, quoted(label));
                }
            }
            edits
        };
        self = (0..1 << labels.len().min(MAX_TRIED_LABELS)).map(relabelled).find(holds)?;
        let local = |(at, text): (usize, String)| Some((at, as_instants(&text, zone)?));
        let local = Vec::from_iter(self.strings().into_iter().filter_map(local));
        // Only the binder knows which of them are instants. A date or a string would not stay
        // the same in two spellings that are over a day apart.
        let mut attempt = |literals: &[(usize, (Value, Type))]| {
            let spelled = |zone: &Zone| {
                let mut edits = self.clone();
                for (at, (value, ty)) in literals {
                    edits.replace(
                        *at..at + 1,
                        quoted(&value.shown_in(ty, zone, false).to_text(&ty.as_shown())),
                    );
                }
                edits
            };
            let are_instants = far_zones().iter().all(|zone| holds(&spelled(zone)));
            if are_instants {
                self = spelled(&Zone::default());
            }
            are_instants
        };
        if !local.is_empty() && !attempt(&local) {
            local.chunks(1).take(MAX_TRIED_LITERALS).for_each(|literal| _ = attempt(literal));
            let elsewhere = Definition { zone: other_than(zone), ..self.definition.clone() };
            if local.len() > MAX_TRIED_LITERALS && meaning(Text::Kept(&elsewhere)).ok()? != *wanted
            {
                return None;
            }
        }
        Some(self.text())
    }
}

/// The instant, or the range or array of them, that `text` is in `zone`, if it would be another in other zones.
fn as_instants(text: &str, zone: &Zone) -> Option<(Value, Type)> {
    // A lone instant comes last, since its reader passes over brackets.
    let types = [Type::range(Type::TimestampTz), Type::TimestampTz];
    types.into_iter().flat_map(|ty| [Type::array(ty.clone()), ty]).find_map(|ty| {
        let read = |zone: Zone| {
            let mut resolver = Resolver { zone, ..Resolver::default() };
            let literal = (Expr::literal(text), Type::Unknown);
            resolver.cast(literal, &ty, CastContext::Explicit).ok()?.as_literal().cloned()
        };
        let here =
            read(zone.clone()).filter(|here| read(other_than(zone)).as_ref() != Some(here))?;
        Some((here, ty))
    })
}

pub(super) fn other_than(zone: &Zone) -> Zone {
    far_zones().into_iter().find(|other| other != zone).expect("they differ")
}

fn far_zones() -> [Zone; 2] {
    ["-13.25", "13.25"].map(|hours| Zone::of_session(hours).expect("an offset is a zone"))
}
