//! An encoding that is read by the names of fields and variants, and is as compact as postcard's.
//!
//! As in Avro, the tags are written once: a line of JSON gives the writer's [`Layout`], and the value follows in
//! postcard's encoding. Untagged postcard is read in the same way, given a layout that was recorded for it.
//!
//! The reader's types may differ from the writer's in these ways:
//!
//! - fields and variants are reordered, or renamed with `#[serde(alias)]`;
//! - variants are added, fields are added with `#[serde(default)]`, or fields are removed;
//! - an integer is widened, or a type is wrapped in an `Option`, a pointer or a newtype.

mod read;
#[cfg(test)]
mod tests;
mod trace;

use std::borrow::Cow;
use std::collections::BTreeMap;

pub use serde::de::value::Error;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Serialize};

type Name = Cow<'static, str>;

/// What some bytes in postcard's encoding consist of.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    root: Shape,
    types: BTreeMap<Name, Shape>,
}

/// Backups hold these as JSON, so none may ever be renamed or changed.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Shape {
    /// Of a place where the value has nothing, such as the items of an empty list.
    #[default]
    Unused,
    Unit,
    Bool,
    U8,
    I8,
    /// Any wider integer, since the encoding does not depend on the width.
    Unsigned,
    Signed,
    F32,
    F64,
    Text,
    Bytes,
    Option(Box<Shape>),
    List(Box<Shape>),
    Map(Box<[Shape; 2]>),
    Tuple(Vec<Shape>),
    Struct(Vec<(Name, Shape)>),
    Enum(BTreeMap<u32, (Name, Shape)>),
    /// One of the layout's `types`.
    Type(Name),
}

impl Layout {
    /// Reads a layout from JSON.
    pub fn parse(json: &[u8]) -> Result<Layout, Error> {
        serde_json::from_slice(json).map_err(Error::custom)
    }

    /// The value that `bytes` hold in this layout. It takes a bounded stack, and time in proportion to the input.
    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, Error> {
        read::whole(self, bytes)
    }
}

/// `value` with its layout.
pub fn encode(value: &impl Serialize) -> Result<Vec<u8>, Error> {
    let mut bytes = serde_json::to_vec(&trace::layout_of(value)?).map_err(Error::custom)?;
    bytes.push(b'\n');
    postcard::to_extend(value, bytes).map_err(Error::custom)
}

/// Reads what [`encode`] wrote, in this build or in an earlier one.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let end = bytes.iter().position(|&byte| byte == b'\n');
    let end = end.ok_or_else(|| Error::custom("there is no layout"))?;
    Layout::parse(&bytes[..end])?.decode(&bytes[end + 1..])
}
