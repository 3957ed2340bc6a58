//! Which enums an object depends on.

use std::collections::BTreeSet;

use weir_types::{EnumId, Type};

use crate::{Definition, Object, ObjectId};

impl Definition {
    /// The enums that it names, or whose labels it reads.
    pub fn enums(&self) -> impl Iterator<Item = EnumId> {
        self.vocabulary.iter().filter_map(|names| match names.of {
            ObjectId::Enum(id) => Some(id),
            _ => None,
        })
    }
}

impl Object {
    /// The enums of its columns and of its definitions.
    pub fn enums(&self) -> BTreeSet<EnumId> {
        let (types, definitions): (Vec<&Type>, Vec<&Definition>) = match self {
            Object::Table(table) => {
                let columns = || table.columns.iter().filter(|column| !column.is_vacant());
                let defaults = columns().filter_map(|column| column.default_definition.as_ref());
                let generated = columns().flat_map(|it| &it.generated).map(|it| &it.definition);
                let checks = table.checks.iter().map(|check| &check.definition).chain(generated);
                (columns().map(|column| &column.ty).collect(), defaults.chain(checks).collect())
            }
            Object::Index(index) => {
                (Vec::new(), index.partial.iter().map(|it| &it.definition).collect())
            }
            Object::View(view) => (
                view.query.columns.iter().map(|column| &column.ty).collect(),
                vec![&view.definition],
            ),
            _ => return BTreeSet::new(),
        };
        let defined = definitions.into_iter().flat_map(Definition::enums);
        types.into_iter().flat_map(Type::enums).chain(defined).collect()
    }
}
