//! The built-in functions.
use crate::{
    Context,
    function::{Builtin, strict},
};
use weir_types::Value;
pub(crate) struct Args<'a> {
    pub values: &'a [Value],
    pub context: &'a Context<'a>,
}
static TABLE: &[Builtin] = &[
    strict("+(int8, int8) -> int8", |a| {
        Ok((a.values[0].as_int().unwrap() + a.values[1].as_int().unwrap()).into())
    }),
    strict("-(int8, int8) -> int8", |a| {
        Ok((a.values[0].as_int().unwrap() - a.values[1].as_int().unwrap()).into())
    }),
];
pub(crate) fn all() -> impl Iterator<Item = &'static Builtin> {
    TABLE.iter()
}
