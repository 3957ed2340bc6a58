//! Finds the layout of a value, by serializing it.
//!
//! Only what the value has is described, so no list of types or of sample values has to be kept up to date.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::ser::{self, Error as _, Serialize};

use super::{Error, Layout, Name, Shape};

type Result<T = Shape> = std::result::Result<T, Error>;

pub(super) fn layout_of(value: &impl Serialize) -> Result<Layout> {
    let mut types = Types::default();
    Ok(Layout { root: types.shape_of(value)?, types: types.shapes })
}

/// The structs and enums that have been met.
#[derive(Default)]
struct Types {
    /// By Rust's path and serde's name, since types in different modules may have one name.
    names: BTreeMap<(&'static str, &'static str), Name>,
    shapes: BTreeMap<Name, Shape>,
}

impl Types {
    fn shape_of<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        // This only saves room: a type that is met under two paths is described twice.
        let pointers = ["&", "alloc::boxed::Box<", "alloc::sync::Arc<"];
        let path = pointers.into_iter().fold(type_name::<T>(), str::trim_start_matches);
        value.serialize(Tracer { types: self, path: path.trim_end_matches('>') })
    }
}

impl Shape {
    /// Adds what another value of the same type has shown.
    fn merge(&mut self, other: Shape) -> Result<()> {
        use Shape::{Enum, List, Map, Struct, Tuple, Unused};
        match (self, other) {
            (_, Unused) => {}
            (ours @ Unused, theirs) => *ours = theirs,
            (Shape::Option(ours), Shape::Option(theirs)) | (List(ours), List(theirs)) => {
                ours.merge(*theirs)?;
            }
            (Map(ours), Map(theirs)) => {
                ours.iter_mut().zip(*theirs).try_for_each(|(a, b)| a.merge(b))?;
            }
            (Tuple(ours), Tuple(theirs)) if ours.len() == theirs.len() => {
                ours.iter_mut().zip(theirs).try_for_each(|(a, b)| a.merge(b))?;
            }
            (Struct(ours), Struct(theirs)) if ours.len() == theirs.len() => {
                ours.iter_mut().zip(theirs).try_for_each(|(a, b)| a.1.merge(b.1))?;
            }
            (Enum(ours), Enum(theirs)) => {
                for (index, (name, shape)) in theirs {
                    ours.entry(index).or_insert((name, Unused)).1.merge(shape)?;
                }
            }
            (ours, theirs) if *ours == theirs => {}
            (ours, theirs) => {
                return Err(Error::custom(format_args!("one type is {ours:?} and {theirs:?}")));
            }
        }
        Ok(())
    }
}

/// Gives the shape of one value, whose type has this `path`.
struct Tracer<'a> {
    types: &'a mut Types,
    path: &'static str,
}

/// What some fields are the fields of.
#[derive(Clone, Copy)]
enum Owner {
    Unnamed,
    Struct(&'static str),
    Variant(&'static str, u32, &'static str),
}

impl<'a> Tracer<'a> {
    fn define(self, owner: Owner, shape: Shape) -> Result {
        let (name, shape) = match owner {
            Owner::Unnamed => return Ok(shape),
            Owner::Struct(name) => (name, shape),
            Owner::Variant(name, index, variant) => {
                (name, Shape::Enum([(index, (variant.into(), shape))].into()))
            }
        };
        let Types { names, shapes } = self.types;
        let name = names.entry((self.path, name)).or_insert_with(|| {
            let is_taken = shapes.contains_key(name);
            if is_taken { format!("{name} {}", shapes.len()).into() } else { name.into() }
        });
        shapes.entry(name.clone()).or_default().merge(shape)?;
        Ok(Shape::Type(name.clone()))
    }

    fn parts<P: Default>(self, owner: Owner) -> Result<Parts<'a, P>> {
        Ok(Parts { tracer: self, owner, found: P::default() })
    }
}

macro_rules! scalars {
    ($($method:ident($type:ty) => $shape:ident,)*) => {$(
        fn $method(self, _: $type) -> Result {
            Ok(Shape::$shape)
        }
    )*};
}

impl<'a> ser::Serializer for Tracer<'a> {
    type Ok = Shape;
    type Error = Error;
    type SerializeSeq = Parts<'a, Shape>;
    type SerializeMap = Parts<'a, [Shape; 2]>;
    type SerializeTuple = Parts<'a, Vec<Shape>>;
    type SerializeTupleStruct = Self::SerializeTuple;
    type SerializeTupleVariant = Self::SerializeTuple;
    type SerializeStruct = Parts<'a, Vec<(Name, Shape)>>;
    type SerializeStructVariant = Self::SerializeStruct;

    scalars! {
        serialize_bool(bool) => Bool,
        serialize_u8(u8) => U8,
        serialize_u16(u16) => Unsigned,
        serialize_u32(u32) => Unsigned,
        serialize_u64(u64) => Unsigned,
        serialize_u128(u128) => Unsigned,
        serialize_i8(i8) => I8,
        serialize_i16(i16) => Signed,
        serialize_i32(i32) => Signed,
        serialize_i64(i64) => Signed,
        serialize_i128(i128) => Signed,
        serialize_f32(f32) => F32,
        serialize_f64(f64) => F64,
        serialize_char(char) => Text,
        serialize_str(&str) => Text,
        serialize_bytes(&[u8]) => Bytes,
        serialize_unit_struct(&'static str) => Unit,
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_unit(self) -> Result {
        Ok(Shape::Unit)
    }

    fn serialize_none(self) -> Result {
        Ok(Shape::Option(Box::default()))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        Ok(Shape::Option(self.types.shape_of(value)?.into()))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        value: &T,
    ) -> Result {
        let shape = self.types.shape_of(value)?;
        self.define(Owner::Struct(name), shape)
    }

    fn serialize_unit_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
    ) -> Result {
        self.serialize_newtype_variant(name, index, variant, &())
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        value: &T,
    ) -> Result {
        let shape = self.types.shape_of(value)?;
        self.define(Owner::Variant(name, index, variant), shape)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self::SerializeSeq> {
        self.parts(Owner::Unnamed)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Self::SerializeMap> {
        self.parts(Owner::Unnamed)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self::SerializeTuple> {
        self.parts(Owner::Unnamed)
    }

    fn serialize_tuple_struct(self, name: &'static str, _: usize) -> Result<Self::SerializeTuple> {
        self.parts(Owner::Struct(name))
    }

    fn serialize_struct(self, name: &'static str, _: usize) -> Result<Self::SerializeStruct> {
        self.parts(Owner::Struct(name))
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self::SerializeTuple> {
        self.parts(Owner::Variant(name, index, variant))
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self::SerializeStruct> {
        self.parts(Owner::Variant(name, index, variant))
    }
}

/// A compound value, with the shapes that have been `found` in it so far.
struct Parts<'a, P> {
    tracer: Tracer<'a>,
    owner: Owner,
    found: P,
}

impl ser::SerializeSeq for Parts<'_, Shape> {
    type Ok = Shape;
    type Error = Error;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.found.merge(self.tracer.types.shape_of(value)?)
    }

    fn end(self) -> Result {
        Ok(Shape::List(self.found.into()))
    }
}

impl ser::SerializeMap for Parts<'_, [Shape; 2]> {
    type Ok = Shape;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.found[0].merge(self.tracer.types.shape_of(key)?)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.found[1].merge(self.tracer.types.shape_of(value)?)
    }

    fn end(self) -> Result {
        Ok(Shape::Map(self.found.into()))
    }
}

/// serde has a trait for each kind of thing that has fields.
macro_rules! fields {
    ($($trait:ident::$method:ident($($name:ident)?) => $shape:ident($field:ty),)*) => {$(
        impl ser::$trait for Parts<'_, Vec<$field>> {
            type Ok = Shape;
            type Error = Error;

            fn $method<T>(&mut self, $($name: &'static str,)? value: &T) -> Result<()>
            where
                T: Serialize + ?Sized,
            {
                self.found.push(($($name.into(),)? self.tracer.types.shape_of(value)?));
                Ok(())
            }

            fn end(self) -> Result {
                self.tracer.define(self.owner, Shape::$shape(self.found))
            }
        }
    )*};
}

fields! {
    SerializeTuple::serialize_element() => Tuple(Shape),
    SerializeTupleStruct::serialize_field() => Tuple(Shape),
    SerializeTupleVariant::serialize_field() => Tuple(Shape),
    SerializeStruct::serialize_field(name) => Struct((Name, Shape)),
    SerializeStructVariant::serialize_field(name) => Struct((Name, Shape)),
}
