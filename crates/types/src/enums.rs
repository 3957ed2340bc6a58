//! Enum types.
//!
//! A value is held as its label's *rank*, an integer that never changes. Ranks are in the type's
//! order, and far apart, so a label can be added between two others or renamed without touching a
//! row. Indexes, joins and sorts see only integers.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{EnumId, Error, Result, SqlState, Text, Type};

/// The distance from one rank to the next, when a label is added at either end.
const SPACING: i64 = 1 << 40;
/// A label between two others is put this fraction of the way from the newer one to the older. So a
/// series of labels that are each added before the same one takes a long time to use up the gap.
const GAP_FRACTION: i64 = 8;
/// Labels are searched one by one.
const MAX_LABELS: usize = 4096;
const MAX_LABEL_BYTES: usize = 63;
/// Set in the oid of an enum's array type.
const ARRAY_BIT: u32 = 1 << 29;

/// An enum, as the catalog has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enum {
    /// Its identity, and its oid.
    pub id: EnumId,
    /// Its name.
    pub name: String,
    /// The oid of its schema.
    pub schema: u32,
    /// That of its owner.
    pub owner: u32,
    /// Its labels, oldest first. None is ever removed, so a label's place is its identity.
    pub labels: Vec<Label>,
    /// What `COMMENT ON` said of it.
    pub comment: Option<String>,
}

/// One value of an enum.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    /// How it is written.
    pub text: Text,
    /// How it is held.
    pub rank: i64,
}

/// An enum, as a [`Type`] refers to it.
///
/// Two types of one enum are equal, so a column keeps its type when the enum is altered. Their names and labels
/// are for messages. Only a type that a cast reads or writes text by is [pinned](Type::pinned) to its labels.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct EnumType {
    /// The enum, as it was when this was made.
    pub of: Arc<Enum>,
    is_pinned: bool,
}

impl EnumType {
    fn identity(&self) -> (EnumId, Option<&[Label]>) {
        (self.id, self.is_pinned.then_some(&self.labels))
    }
}

impl std::ops::Deref for EnumType {
    type Target = Enum;

    fn deref(&self) -> &Enum {
        &self.of
    }
}

impl PartialEq for EnumType {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Hash for EnumType {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.identity().hash(state);
    }
}

impl EnumId {
    /// The oid of the type of its arrays.
    pub fn array_oid(self) -> u32 {
        self.0 | ARRAY_BIT
    }
}

impl Enum {
    /// The type of its values.
    pub fn ty(self: &Arc<Self>) -> Type {
        Type::Enum(EnumType { of: self.clone(), is_pinned: false })
    }

    /// Its labels, in its order.
    pub fn in_order(&self) -> Vec<&Label> {
        let mut labels = Vec::from_iter(&self.labels);
        labels.sort_by_key(|label| label.rank);
        labels
    }

    /// Adds a label before or after `neighbour`, or else after all the others.
    pub fn add(&mut self, text: &str, neighbour: Option<&str>, is_after: bool) -> Result<()> {
        self.check_new(text)?;
        let places = || self.labels.iter().enumerate().map(|(place, label)| (label.rank, place));
        let (below, above) = match neighbour.map(|text| self.place_of(text)).transpose()? {
            Some(place) => {
                let own = (self.labels[place].rank, place);
                match is_after {
                    true => (Some(own), places().filter(|other| *other > own).min()),
                    false => (places().filter(|other| *other < own).max(), Some(own)),
                }
            }
            None => (places().max(), None),
        };
        let rank = match (below, above) {
            (None, None) => 0,
            (Some((below, _)), None) => below + SPACING,
            (None, Some((above, _))) => above - SPACING,
            (Some(below), Some(above)) => {
                let step = ((above.0 - below.0) / GAP_FRACTION).max(1);
                if below.1 > above.1 { below.0 + step } else { above.0 - step }
            }
        };
        if self.labels.len() == MAX_LABELS || places().any(|(taken, _)| taken == rank) {
            let message = format!("enum {} has no room for another label in that place", self.name);
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Make a new type, and change the columns to that."));
        }
        self.labels.push(Label { text: text.into(), rank });
        Ok(())
    }

    /// Gives a label another text.
    pub fn rename(&mut self, old: &str, new: &str) -> Result<()> {
        let place = self.place_of(old)?;
        self.check_new(new)?;
        self.labels[place].text = new.into();
        Ok(())
    }

    fn place_of(&self, text: &str) -> Result<usize> {
        self.labels.iter().position(|label| label.text == text).ok_or_else(|| {
            let message = format!("\"{text}\" is not an existing enum label");
            Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
        })
    }

    fn check_new(&self, text: &str) -> Result<()> {
        if text.len() > MAX_LABEL_BYTES {
            return Err(Error::new(
                SqlState::INVALID_NAME,
                format!("invalid enum label \"{text}\""),
            )
            .with_detail(format!("Labels must be {MAX_LABEL_BYTES} bytes or less.")));
        }
        if self.labels.iter().any(|label| label.text == text) {
            let message = format!("enum label \"{text}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        Ok(())
    }

    pub(crate) fn rank_of(&self, text: &str) -> Result<i64> {
        let label = self.find(|label| label.text == text);
        label.map(|label| label.rank).ok_or_else(|| {
            let message = format!("invalid input value for enum {}: \"{text}\"", self.name);
            Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })
    }

    /// The label that is held as `rank`. It is missing only if it is newer than the statement's catalog.
    pub fn text_of(&self, rank: i64) -> Result<&Text> {
        self.find(|label| label.rank == rank).map(|label| &label.text).ok_or_else(|| {
            let message = format!("enum {} gained a label while the statement ran", self.name);
            Error::new(SqlState::SERIALIZATION_FAILURE, message)
        })
    }

    fn find(&self, test: impl Fn(&Label) -> bool) -> Option<&Label> {
        crate::fuel::count(self.labels.len() as u64);
        self.labels.iter().find(|label| test(label))
    }
}

impl Type {
    /// Whether it is an enum, or has one among its elements or fields.
    pub fn has_enum(&self) -> bool {
        self.any_scalar(&|ty| matches!(ty, Self::Enum(_)))
    }

    /// The enums that it has.
    pub fn enums(&self) -> Vec<EnumId> {
        match self.element().unwrap_or(self) {
            Self::Enum(of) => vec![of.id],
            Self::Record(fields) => fields.iter().flat_map(|(_, ty)| ty.enums()).collect(),
            _ => Vec::new(),
        }
    }

    /// The same type, with the names and labels that its enums have among `enums`.
    #[must_use]
    pub fn refreshed(&self, enums: &[Arc<Enum>]) -> Type {
        self.map_scalars(&mut |ty| match ty {
            Self::Enum(old) if let Some(new) = enums.iter().find(|new| new.id == old.id) => {
                new.ty()
            }
            _ => ty.clone(),
        })
    }

    /// The same type, but equal only to one with the same labels.
    #[must_use]
    pub fn pinned(&self) -> Type {
        self.map_scalars(&mut |ty| match ty {
            Self::Enum(loose) => Self::Enum(EnumType { is_pinned: true, ..loose.clone() }),
            _ => ty.clone(),
        })
    }

    /// The type as a client sends and receives it: with a [`Type::Label`] for each enum.
    #[must_use]
    pub fn on_wire(&self) -> Type {
        self.map_scalars(&mut |ty| match ty {
            Self::Enum(of) => Self::Label(of.id),
            _ => ty.clone(),
        })
    }

    /// What a client means by an oid that a catalog gave out.
    pub fn of_user_oid(oid: u32) -> Type {
        let label = Self::Label(EnumId(oid & !ARRAY_BIT));
        if oid & ARRAY_BIT == 0 { label } else { Self::array(label) }
    }
}

#[test]
fn labels_keep_their_ranks_and_their_order_until_a_gap_is_used_up() {
    let mut stage = Enum {
        id: EnumId(1),
        name: "stage".into(),
        schema: 0,
        owner: 0,
        labels: Vec::new(),
        comment: None,
    };
    ["first", "last"].iter().for_each(|text| stage.add(text, None, true).unwrap());
    let ends = stage.labels.clone();
    let error = (0..).find_map(|nth| stage.add(&nth.to_string(), Some("last"), false).err());
    assert_eq!(error.unwrap().code, SqlState::PROGRAM_LIMIT_EXCEEDED);
    assert_eq!(stage.labels[..2], ends);
    let between = stage.in_order().into_iter().filter_map(|label| label.text.parse::<usize>().ok());
    assert!(between.eq(0..stage.labels.len() - 2) && stage.labels.len() > 150);
}
