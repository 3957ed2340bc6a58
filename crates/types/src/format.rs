//! PostgreSQL's text and binary formats.
use crate::{Result, Type, Value};
use bytes::BytesMut;
impl Value {
    /// Reads the text format, applying the type's modifier.
    pub fn parse_text(_: &Type, _: &str) -> Result<Value> {
        todo!()
    }
    /// Reads the binary format, applying the type's modifier.
    pub fn parse_binary(_: &Type, _: &[u8]) -> Result<Value> {
        todo!()
    }
    /// Appends the text format, with no length before it. NULL writes nothing.
    pub fn write_text(&self, _: &Type, _: &mut BytesMut) {
        todo!()
    }
    /// Appends the binary format, with no length before it. NULL writes nothing.
    pub fn write_binary(&self, _: &Type, _: &mut BytesMut) {
        todo!()
    }
    /// The text format as a string. NULL gives an empty one.
    pub fn to_text(&self, _: &Type) -> String {
        todo!()
    }
}
impl std::fmt::Display for Value {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self:?}")
    }
}
