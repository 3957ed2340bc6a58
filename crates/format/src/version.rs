//! The versions of all that nodes send and store, and the encoding that lets two releases share a cluster.
//!
//! Each message and record begins with **the oldest version that can hold it.** A release makes nothing of a new
//! version until the log has raised the cluster to that, which it does once every node can read it. So until then
//! it writes just what the release before it did, and any node can go back to that. Afterwards an older build refuses
//! what it cannot read, and never misreads it.
//!
//! No message has a version before [`Version::OLDEST_PEER`], so the releases before that one refuse them all.

use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;
use std::sync::Once;
use std::thread::LocalKey;

use postcard::ser_flavors::Size;
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

thread_local! {
    /// The version of the value that is being written or read. Outside any, every field is there.
    static CURRENT: Cell<Version> = const { Cell::new(Version::NEWEST) };
    /// The version that what has been serialized so far needs.
    static NEEDED: Cell<Version> = const { Cell::new(Version::FIRST) };
}

/// A version of the formats. A value that holds one needs that version, so an older build cannot read the state of
/// a cluster that has been raised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// Release 0.1 had what would be version 1, and marked nothing with it.
    pub const FIRST: Version = Version(2);
    /// The oldest that a node may have as its newest, and share a cluster with this build. Older records are still read.
    pub const OLDEST_PEER: Version = Version(3);
    /// The newest that this build can read.
    pub const NEWEST: Version = Version(5);

    /// Fails if `bytes` are those of a [`Versioned`] value that this build is too old for.
    pub fn check(bytes: &[u8]) -> Result<(), TooNew> {
        postcard::from_bytes(bytes).map_or(Ok(()), Version::ensure_known)
    }

    fn ensure_known(self) -> Result<(), TooNew> {
        if self <= Version::NEWEST { Ok(()) } else { Err(TooNew(self)) }
    }

    fn need(self) {
        NEEDED.set(NEEDED.get().max(self));
    }

    /// Runs `work` with `cell` set to this.
    fn hold<T>(self, cell: &'static LocalKey<Cell<Version>>, work: impl FnOnce() -> T) -> T {
        let outer = cell.replace(self);
        let outcome = work();
        cell.set(outer);
        outcome
    }
}

impl Default for Version {
    fn default() -> Self {
        Version::FIRST
    }
}

impl Serialize for Version {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.need();
        self.0.serialize(to)
    }
}

/// Something is in a version that this build does not know.
#[derive(Debug, PartialEq)]
pub struct TooNew(Version);

impl fmt::Display for TooNew {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Version(found), Version(known)) = (self.0, Version::NEWEST);
        write!(
            f,
            "the cluster is in format {found}, and this build reads none after {known}: run a later release"
        )
    }
}

/// A whole message or record, which is encoded after its version.
pub struct Versioned<T> {
    version: Version,
    /// The message or record.
    pub value: T,
}

impl<T: Serialize> Versioned<T> {
    /// `value`, in the oldest version that can hold it.
    pub fn of(value: T) -> Self {
        Versioned { version: needed_by(&value), value }
    }

    /// `value`, in the oldest version that can hold it and that only a [peer](Version::OLDEST_PEER) can read.
    pub fn for_peer(value: T) -> Self {
        Versioned { version: needed_by(&value).max(Version::OLDEST_PEER), value }
    }
}

fn needed_by(value: &impl Serialize) -> Version {
    Version::FIRST.hold(&NEEDED, || {
        // If this fails, so will the real encoding.
        let _ = Version(u32::MAX)
            .hold(&CURRENT, || postcard::serialize_with_flavor(value, Size::default()));
        NEEDED.get()
    })
}

impl<T: Serialize> Serialize for Versioned<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.version.hold(&CURRENT, || (self.version.0, &self.value).serialize(to))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Versioned<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, Opener(PhantomData))
    }
}

struct Opener<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Opener<T> {
    type Value = Versioned<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a version and a value")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let missing = |index| A::Error::invalid_length(index, &self);
        let version: Version = parts.next_element()?.ok_or_else(|| missing(0))?;
        version.ensure_known().inspect_err(report).map_err(A::Error::custom)?;
        let value = version.hold(&CURRENT, || parts.next_element())?;
        Ok(Versioned { version, value: value.ok_or_else(|| missing(1))? })
    }
}

/// postcard's errors have no words, so this is how an operator learns why a node makes no progress.
fn report(error: &TooNew) {
    static REPORTED: Once = Once::new();
    REPORTED.call_once(|| tracing::error!("{error}"));
}

/// Marks a field that was added in version `V`: `#[serde(default, with = "weir_format::Since::<3>")]`.
///
/// In earlier versions it takes no bytes, and has its default. So it must keep that until the cluster has been raised to `V`.
pub struct Since<const V: u32>;

impl<const V: u32> Since<V> {
    /// Writes the field, if the version that is being written has it.
    pub fn serialize<T, S>(field: &T, to: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if CURRENT.get() < Version(V) {
            return to.serialize_unit();
        }
        if *field != T::default() {
            Version(V).need();
        }
        field.serialize(to)
    }

    /// Reads the field, if the version that is being read has it.
    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        if CURRENT.get() < Version(V) { Ok(T::default()) } else { T::deserialize(from) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEXT: u32 = Version::NEWEST.0 + 1;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Today {
        before: u8,
        after: u8,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Tomorrow {
        before: u8,
        #[serde(default, with = "Since::<NEXT>")]
        added: Option<u8>,
        after: u8,
    }

    /// What the next release would write.
    fn encode(value: impl Serialize) -> Vec<u8> {
        postcard::to_stdvec(&Versioned { version: needed_by(&value), value }).unwrap()
    }

    fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
        postcard::from_bytes(bytes).ok().map(|read: Versioned<T>| read.value)
    }

    #[test]
    fn a_new_field_changes_no_byte_until_it_is_used() {
        let bytes = postcard::to_stdvec(&Versioned::of([Today { before: 1, after: 2 }])).unwrap();
        let unused = [Tomorrow { before: 1, added: None, after: 2 }];
        assert_eq!(encode(&unused), bytes);
        assert_eq!((Version::check(&bytes), decode(&bytes)), (Ok(()), Some(unused)));
    }

    #[test]
    fn one_use_of_it_puts_the_whole_value_in_the_new_version_which_this_build_refuses() {
        let bytes = encode([None, Some(9)].map(|added| Tomorrow { before: 1, added, after: 2 }));
        assert_eq!(bytes, [NEXT as u8, 1, 0, 2, 1, 1, 9, 2]);
        assert_eq!(decode::<[Today; 2]>(&bytes), None);
        assert_eq!(Version::check(&bytes), Err(TooNew(Version(NEXT))));
    }

    #[test]
    fn so_does_the_version_itself() {
        assert_eq!(decode(&encode(Some(Version::NEWEST))), Some(Some(Version::NEWEST)));
        assert_eq!(decode::<Option<Version>>(&encode(Some(Version(NEXT)))), None);
    }
}
