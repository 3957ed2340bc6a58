//! The access methods and operator classes of indexes.
//!
//! Weir has one kind of index, which is ordered by whole values. It stands for all of PostgreSQL's, since an index changes
//! no answer. What PostgreSQL would refuse is refused, so that any schema can be dumped and loaded there.

use pg_query::protobuf::{IndexElem, IndexStmt, SortByDir, SortByNulls};
use pg_query::{Node, NodeEnum};
use weir_types::{Error, Notice, Result, Type};

use crate::ast::{self, bail, refuse};
use crate::extension;
use crate::viewpoint::Viewpoint;

/// What to tell the maker of an `index` whose `method` is meant for searches within values.
pub(super) fn caveat(index: &str, method: &str) -> Option<Notice> {
    matches!(method, "gin" | "gist" | "spgist").then(|| {
        Notice::new(format!(
            "index \"{index}\" is stored as a btree: it serves equalities, ranges and prefixes, but no search within a value"
        ))
    })
}

/// Whether an index's column is given a direction or a place for NULL.
fn is_ordered(element: &Node) -> bool {
    matches!(&element.node, Some(NodeEnum::IndexElem(element))
        if element.ordering() != SortByDir::SortbyDefault
            || element.nulls_ordering() != SortByNulls::SortbyNullsDefault)
}

/// Fails unless the index's method exists, and can do what is asked of it.
pub(super) fn check(create: &IndexStmt) -> Result<()> {
    if create.index_including_params.iter().any(is_ordered) {
        bail!(INVALID_OBJECT_DEFINITION, "including column does not support ASC/DESC options");
    }
    let method = create.access_method.as_str();
    if !matches!(method, "btree" | "hash" | "brin" | "gin" | "gist" | "spgist") {
        bail!(UNDEFINED_OBJECT, "access method \"{method}\" does not exist");
    }
    let features = [
        (create.unique, "unique indexes"),
        (
            !create.index_including_params.is_empty() && !method.ends_with("gist"),
            "included columns",
        ),
        (
            create.index_params.len() > 1 && matches!(method, "hash" | "spgist"),
            "multicolumn indexes",
        ),
        (create.index_params.iter().any(is_ordered), "ASC/DESC options"),
    ];
    match features.iter().find(|(is_used, _)| *is_used && method != "btree") {
        Some((_, what)) => {
            bail!(FEATURE_NOT_SUPPORTED, "access method \"{method}\" does not support {what}")
        }
        None => Ok(()),
    }
}

/// The operator class that an element names, unless that is the default one of its type `ty`.
pub(super) fn operator_class(
    method: &str,
    element: &IndexElem,
    ty: &Type,
    at: &Viewpoint,
) -> Result<Option<String>> {
    let class = match ast::names(&element.opclass)?[..] {
        [] if has_default_class(method, ty, at) => return Ok(None),
        [] => bail!(
            UNDEFINED_OBJECT,
            "data type {} has no default operator class for access method \"{method}\"",
            ty.base()
        ),
        [_, class] if extension::of_class(class).is_some() => class,
        _ => ast::builtin_name(&element.opclass)?,
    };
    refuse(!element.opclassopts.is_empty(), "a parameter of an operator class")?;
    let is_of_method = match class {
        "array_ops" | "jsonb_ops" => matches!(method, "btree" | "hash" | "gin"),
        "jsonb_path_ops" | "gin_trgm_ops" => method == "gin",
        "gist_trgm_ops" => method == "gist",
        "inet_ops" if method == "gist" => true,
        _ if class.ends_with("_pattern_ops") => matches!(method, "btree" | "hash"),
        _ => has_default_class(method, ty, at),
    };
    if !is_of_method
        || extension::of_class(class).is_some_and(|it| at.schema_of_extension(it).is_none())
    {
        bail!(
            UNDEFINED_OBJECT,
            "operator class \"{class}\" does not exist for access method \"{method}\""
        );
    }
    // Text is ordered by code point, so the classes for patterns order it as the default ones do.
    let family = class.strip_suffix("_ops").unwrap_or_default();
    let accepts = match family {
        "text" | "varchar" | "text_pattern" | "varchar_pattern" | "gin_trgm" | "gist_trgm" => {
            matches!(ty, Type::Text | Type::Varchar(_) | Type::Citext)
        }
        "citext" | "citext_pattern" => *ty == Type::Citext,
        "range" => matches!(ty, Type::Range(_)),
        "bpchar" | "bpchar_pattern" => matches!(ty, Type::Bpchar(_)),
        "array" => ty.element().is_some(),
        "jsonb" | "jsonb_path" => *ty == Type::Jsonb,
        "inet" => matches!(ty, Type::Inet | Type::Cidr),
        "bool" => *ty == Type::Bool,
        "date" => *ty == Type::Date,
        "float4" => *ty == Type::Float4,
        "float8" => *ty == Type::Float8,
        "int2" => *ty == Type::Int2,
        "int4" => *ty == Type::Int4,
        "int8" => *ty == Type::Int8,
        "numeric" => matches!(ty, Type::Numeric(_)),
        "timestamp" => *ty == Type::Timestamp,
        "timestamptz" => *ty == Type::TimestampTz,
        "uuid" => *ty == Type::Uuid,
        _ => return Err(Error::unsupported(format!("the operator class {class}"))),
    };
    if !accepts {
        bail!(
            DATATYPE_MISMATCH,
            "operator class \"{class}\" does not accept data type {}",
            ty.base()
        );
    }
    let is_default =
        !family.contains('_') && family != "varchar" && (method, family) != ("gist", "inet");
    Ok((!is_default).then(|| class.to_owned()))
}

/// Whether an index of `method` can have a column of `ty` that names no class.
fn has_default_class(method: &str, ty: &Type, at: &Viewpoint) -> bool {
    let is_container = *ty == Type::Jsonb || ty.element().is_some();
    match method {
        "gin" | "gist" if *ty == Type::Hstore => true,
        "gist" | "spgist" if matches!(ty, Type::Range(_)) => true,
        "gin" | "gist" if matches!(ty, Type::Range(_)) => false,
        "gin" => is_container || at.schema_of_extension("btree_gin").is_some(),
        "gist" => !is_container && at.schema_of_extension("btree_gist").is_some(),
        "spgist" => matches!(ty, Type::Text | Type::Varchar(_) | Type::Inet | Type::Cidr),
        _ => true,
    }
}
