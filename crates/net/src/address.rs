//! Who a node is, and where it can be reached.
//!
//! An address has an *id* and a *location*, which is a `host:port`. A node's id is its first location, so for most nodes the
//! two are the same. A worker keeps its id in its folder, and has the address `id@location` once that has moved.
//!
//! Two addresses are equal only if both parts are. So whatever goes by address, such as a call, a report or a lease,
//! tells a worker from the one that had its location before, and from a copy of its folder that runs elsewhere.
//! People see only locations.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Follows an id that differs from the location.
const AT: char = '@';
/// Begins the location of a worker that has lost it to another.
const FORMERLY: &str = "formerly ";

/// A node's id and location, cheap to clone.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Address(Arc<str>);

impl Address {
    /// The address of the node `id`, at this one's location.
    pub fn with_id(&self, id: &str) -> Self {
        let location = self.as_str();
        if id == location { location.into() } else { format!("{id}{AT}{location}").into() }
    }

    /// What names the node, wherever it is.
    pub fn id(&self) -> &str {
        self.0.split_once(AT).map_or(&self.0, |(id, _)| id)
    }

    /// The location, as it was written.
    pub fn as_str(&self) -> &str {
        self.0.split_once(AT).map_or(&self.0, |(_, location)| location)
    }

    /// The address without its id.
    pub fn location(&self) -> Self {
        if self.has_moved() { self.as_str().into() } else { self.clone() }
    }

    /// Whether the id differs from the location.
    pub fn has_moved(&self) -> bool {
        self.0.contains(AT)
    }

    /// The address of this node once another has taken its location. No call to it is sent.
    pub fn displaced(&self) -> Self {
        format!("{}{AT}{FORMERLY}{self}", self.id()).into()
    }

    pub(crate) fn is_displaced(&self) -> bool {
        self.as_str().starts_with(FORMERLY)
    }

    /// Stands for the address in a request.
    pub(crate) fn checksum(&self) -> u32 {
        crc32fast::hash(self.0.as_bytes())
    }

    /// The name or IP address, without the port.
    pub(crate) fn host(&self) -> &str {
        let location = self.as_str();
        location.rsplit_once(':').map_or(location, |(host, _)| host).trim_matches(['[', ']'])
    }
}

impl Serialize for Address {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => to.serialize_str(self.as_str()),
            false => Address::serialize(self, to),
        }
    }
}

impl<'de> Deserialize<'de> for Address {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Address::deserialize(from)
    }
}

impl From<&str> for Address {
    fn from(address: &str) -> Self {
        Self(address.into())
    }
}

impl From<String> for Address {
    fn from(address: String) -> Self {
        Self(address.into())
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(address: &str) -> Result<Self, String> {
        let is_host = |host: &str| !host.is_empty() && !host.contains(AT);
        match address.rsplit_once(':') {
            Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => {
                Ok(address.into())
            }
            _ => Err(format!("\"{address}\" is not of the form HOST:PORT")),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[test]
fn a_moved_address_keeps_its_id_and_shows_its_location() {
    let [first, second] = ["a:1", "[::1]:2"].map(Address::from);
    let moved = second.with_id(first.id());
    assert_eq!((moved.id(), moved.host(), moved.location()), ("a:1", "::1", second.clone()));
    assert_eq!(moved.to_string(), "[::1]:2");
    assert!([&first, &second].iter().all(|it| it.checksum() != moved.checksum()));
    assert_eq!(first.with_id(moved.id()), first);

    let displaced = moved.displaced();
    assert_eq!((displaced.id(), displaced.as_str()), ("a:1", "formerly [::1]:2"));
    assert!(displaced.is_displaced() && !moved.is_displaced());
    assert!("a:1@b:1".parse::<Address>().is_err());
}
