//! The shapes that release 0.2 has recorded.
//!
//! Whatever they lack is taken from the upstream. That proves nothing of the rows, which are [compared](crate::upgrade) later.

use weir_cluster::Verification;
use weir_plan::Table;
use weir_types::Type;

use super::{ASCII, ColumnShape, Shape};

/// Release 0.4 recorded the same proof as 0.3, and kept the rows of that.
const KEYS_PROVED: u32 = 5;

impl Shape {
    pub fn is_of_release_0_2(&self) -> bool {
        self.server.is_empty()
    }

    /// The same, for rows that are known to be right.
    pub fn proved(&self) -> Shape {
        Shape { proved_in: KEYS_PROVED, ..self.clone() }
    }

    /// The same as unverified, if release 0.3 may have replaced one of its rows by another.
    pub fn with_keys_doubted(self) -> Option<Shape> {
        let is_trusted = (Verification::FIRST_SOUND_FORMAT..KEYS_PROVED).contains(&self.proved_in);
        (is_trusted && self.may_confuse_keys()).then_some(Shape { proved_in: 0, ..self })
    }

    /// One of release 0.2, with the rest as in the `present` shape of its table. The two then differ wherever that release
    /// would have seen a change.
    pub fn completed_by(mut self, present: &Shape) -> Shape {
        (self.server, self.made_by) = (present.server.clone(), present.made_by);
        self.may_hide_in_root = present.may_hide_in_root;
        if self.lineage == present.lineage {
            self.membership.clone_from(&present.membership);
        }
        for column in &mut self.columns {
            present.column(column.number).into_iter().for_each(|it| column.complete(it));
        }
        for part in &mut self.parts {
            if let Some(now) = present.parts.iter().find(|it| it.oid == part.oid) {
                (part.listings, part.order) = (now.listings.clone(), now.order.clone());
            }
        }
        self
    }
}

impl ColumnShape {
    fn complete(&mut self, present: &ColumnShape) {
        (self.version, self.missing) = (present.version, present.missing.clone());
        self.generation = present.generation.clone().filter(|_| self.is_generated);
        if (self.type_oid, self.is_ascii) == (present.type_oid, present.is_ascii) {
            let enumeration = match (self.enumeration.take(), present.enumeration.clone()) {
                (Some(known), Some(now)) => Some(super::EnumShape { oid: now.oid, ..known }),
                (known, now) => known.or(now),
            };
            *self = ColumnShape {
                base_array: present.base_array.clone(),
                declared_oid: present.declared_oid,
                collation: present.collation.clone(),
                type_digest: present.type_digest.clone(),
                relation_names: present.relation_names,
                extension: present.extension.clone(),
                has_ascii_cases: present.has_ascii_cases,
                is_nondeterministic: present.is_nondeterministic,
                enumeration,
                ..self.clone()
            };
        }
    }

    /// Whether `table` still has it with the type that release 0.2 gave it in place of its [own](Self::local_type).
    pub fn has_type_of_release_0_2(&self, table: &Table) -> bool {
        table.column_named(&self.name).map(|it| &table.columns[it]).is_some_and(|found| {
            self.was_text_in_release_0_2() && found.ty == Type::Text
                || self.local_type().ends_with(ASCII) && !found.is_ascii
        })
    }

    pub fn was_text_in_release_0_2(&self) -> bool {
        !self.becomes_text() && (self.extension.is_some() || self.base_array.is_some())
    }
}
