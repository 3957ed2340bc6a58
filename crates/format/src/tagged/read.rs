//! Reads postcard's encoding by the writer's layout, and offers it to the reader's types by name.
//!
//! Neither the bytes nor the layout are trusted. A layout can be cyclic, or describe any number of values that take
//! no bytes, so each value costs a step and the stack is measured.

use serde::Deserialize;
use serde::de::value::StrDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Error as _, Visitor};

use super::{Error, Layout, Name, Shape};

type Result<T> = std::result::Result<T, Error>;

/// A quarter of a node's stack.
const MAX_STACK_BYTES: usize = 16 << 20;
/// A byte begins several values if it is the first of a struct within a struct.
const STEPS_PER_BYTE: usize = 16;

pub(super) fn whole<T: DeserializeOwned>(layout: &Layout, bytes: &[u8]) -> Result<T> {
    let steps_left = STEPS_PER_BYTE * (bytes.len() + 1);
    let mut input = Input { layout, bytes, steps_left };
    let value = T::deserialize(Value { input: &mut input, shape: &layout.root })?;
    if input.bytes.is_empty() { Ok(value) } else { Err(Error::custom("bytes are left over")) }
}

/// It lies in the frame of [`whole`], so its address is where the stack is measured from.
struct Input<'a> {
    layout: &'a Layout,
    bytes: &'a [u8],
    steps_left: usize,
}

impl<'a> Input<'a> {
    fn take<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let (value, rest) = postcard::take_from_bytes(self.bytes).map_err(Error::custom)?;
        self.bytes = rest;
        Ok(value)
    }

    /// Pays for a value, and gives its shape, which is not a mere name.
    fn enter(&mut self, mut shape: &'a Shape) -> Result<&'a Shape> {
        if (&raw const *self).addr().abs_diff((&raw const shape).addr()) > MAX_STACK_BYTES {
            return Err(Error::custom("values are nested too deeply"));
        }
        loop {
            let steps_left = self.steps_left.checked_sub(1);
            self.steps_left =
                steps_left.ok_or_else(|| Error::custom("there are too many values"))?;
            let Shape::Type(name) = shape else { return Ok(shape) };
            shape = self.layout.types.get(name).ok_or_else(undescribed)?;
        }
    }
}

fn undescribed() -> Error {
    Error::custom("a value is not in the layout")
}

/// The next value of the input.
struct Value<'a, 'i> {
    input: &'i mut Input<'a>,
    shape: &'a Shape,
}

/// What serde is told of a value. Finding that out apart from the visitor keeps the code for each type small.
enum Head<'a> {
    Unit,
    Bool(bool),
    Unsigned(u128),
    Signed(i128),
    F32(f32),
    F64(f64),
    Text(&'a str),
    Bytes(&'a [u8]),
    Option(Option<&'a Shape>),
    /// These shapes in rotation, for this many values.
    Items(&'a [Shape], usize),
    Entries(&'a [Shape], usize),
    Fields(&'a [(Name, Shape)]),
    Variant(&'a (Name, Shape)),
}

impl<'a> Value<'a, '_> {
    fn head(&mut self) -> Result<Head<'a>> {
        let input = &mut *self.input;
        Ok(match input.enter(self.shape)? {
            Shape::Unused | Shape::Type(_) => return Err(undescribed()),
            Shape::Unit => Head::Unit,
            Shape::Bool => Head::Bool(input.take()?),
            Shape::U8 => Head::Unsigned(input.take::<u8>()?.into()),
            Shape::I8 => Head::Signed(input.take::<i8>()?.into()),
            Shape::Unsigned => Head::Unsigned(input.take()?),
            Shape::Signed => Head::Signed(input.take()?),
            Shape::F32 => Head::F32(input.take()?),
            Shape::F64 => Head::F64(input.take()?),
            Shape::Text => Head::Text(input.take()?),
            Shape::Bytes => Head::Bytes(input.take()?),
            Shape::Option(shape) => Head::Option(input.take::<bool>()?.then_some(shape)),
            Shape::List(shape) => Head::Items(std::slice::from_ref(shape), input.take()?),
            Shape::Tuple(shapes) => Head::Items(shapes, shapes.len()),
            Shape::Map(shapes) => {
                Head::Entries(&**shapes, input.take::<usize>()?.saturating_mul(2))
            }
            Shape::Struct(fields) => Head::Fields(fields),
            Shape::Enum(variants) => {
                Head::Variant(variants.get(&input.take()?).ok_or_else(undescribed)?)
            }
        })
    }
}

impl<'a> Deserializer<'a> for Value<'a, '_> {
    type Error = Error;

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'a>>(mut self, visitor: V) -> Result<V::Value> {
        let (head, input) = (self.head()?, self.input);
        match head {
            Head::Unit => visitor.visit_unit(),
            Head::Bool(value) => visitor.visit_bool(value),
            Head::Unsigned(wide) => match wide.try_into() {
                Ok(narrow) => visitor.visit_u64(narrow),
                Err(_) => visitor.visit_u128(wide),
            },
            Head::Signed(wide) => match wide.try_into() {
                Ok(narrow) => visitor.visit_i64(narrow),
                Err(_) => visitor.visit_i128(wide),
            },
            Head::F32(value) => visitor.visit_f32(value),
            Head::F64(value) => visitor.visit_f64(value),
            Head::Text(value) => visitor.visit_borrowed_str(value),
            Head::Bytes(value) => visitor.visit_borrowed_bytes(value),
            Head::Option(None) => visitor.visit_none(),
            Head::Option(Some(shape)) => visitor.visit_some(Value { input, shape }),
            Head::Items(shapes, count) | Head::Entries(shapes, count) => {
                let mut items = Items { input, shapes: shapes.iter().cycle().take(count) };
                let value = match head {
                    Head::Items(..) => visitor.visit_seq(&mut items)?,
                    _ => visitor.visit_map(&mut items)?,
                };
                match items.shapes.next() {
                    None => Ok(value),
                    Some(_) => Err(Error::custom("a tuple has too many fields")),
                }
            }
            Head::Fields(fields) => visitor.visit_map(Fields { input, fields }),
            Head::Variant((name, shape)) => {
                visitor.visit_enum(Variant(name, Value { input, shape }))
            }
        }
    }

    fn deserialize_option<V: Visitor<'a>>(mut self, visitor: V) -> Result<V::Value> {
        self.shape = self.input.enter(self.shape)?;
        if let Shape::Option(shape) = self.shape {
            if !self.input.take::<bool>()? {
                return visitor.visit_none();
            }
            self.shape = shape;
        }
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'a>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'a>>
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf
        unit unit_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

struct Items<'a, 'i> {
    input: &'i mut Input<'a>,
    shapes: std::iter::Take<std::iter::Cycle<std::slice::Iter<'a, Shape>>>,
}

impl<'a> de::SeqAccess<'a> for Items<'a, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let shape = self.shapes.next();
        shape.map(|shape| seed.deserialize(Value { input: self.input, shape })).transpose()
    }
}

impl<'a> de::MapAccess<'a> for Items<'a, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value> {
        self.next_key_seed(seed)?.ok_or_else(undescribed)
    }
}

struct Fields<'a, 'i> {
    input: &'i mut Input<'a>,
    fields: &'a [(Name, Shape)],
}

impl<'a> de::MapAccess<'a> for Fields<'a, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.fields
            .first()
            .map(|(name, _)| seed.deserialize(StrDeserializer::new(name)))
            .transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value> {
        let (_, shape) = self.fields.split_off_first().ok_or_else(undescribed)?;
        seed.deserialize(Value { input: self.input, shape })
    }
}

struct Variant<'a, 'i>(&'a str, Value<'a, 'i>);

impl<'a, 'i> de::EnumAccess<'a> for Variant<'a, 'i> {
    type Error = Error;
    type Variant = Value<'a, 'i>;

    fn variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<(S::Value, Self::Variant)> {
        Ok((seed.deserialize(StrDeserializer::<Error>::new(self.0))?, self.1))
    }
}

impl<'a> de::VariantAccess<'a> for Value<'a, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'a>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }

    fn struct_variant<V: Visitor<'a>>(
        self,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }
}
