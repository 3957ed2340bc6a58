//! Relations and functions that describe the catalog.
//!
//! An expression cannot reach the catalog when it runs, so a function such as `pg_get_indexdef` is
//! bound to a search of two constant arrays: every argument that it could be given, and the answers.

use pg_query::protobuf::RangeVar;
use weir_expr::{CastContext, Expr, Typed};
use weir_plan::Object;
use weir_types::{Error, Result, SqlState, Type, Value};

use super::Binder;
use super::query::Rows;
use crate::ast::refuse;
use crate::system::definition::{self, quoted};
use crate::system::{self, SystemTable};

impl Binder<'_> {
    /// The rows of `relation`, if it is a system table or view.
    pub(super) fn system_rows(&mut self, relation: &RangeVar) -> Result<Option<Rows>> {
        let (schema, name) = (relation.schemaname.as_str(), relation.relname.as_str());
        let table = SystemTable::named(name).filter(|_| matches!(schema, "" | "pg_catalog"));
        let rows = if let Some(table) = table {
            Rows::new(self.budget.copy(&table.plan(self.catalog))?, table.columns())
        } else if let Some(sql) = system::view(schema, name) {
            self.query(&crate::parse::query(sql)?)?
        } else {
            return Ok(None);
        };
        refuse(self.environment.is_none(), "a system catalog in a definition")?;
        Ok(Some(rows))
    }

    pub(super) fn system_function(&mut self, name: &str, args: &[Typed]) -> Result<Option<Typed>> {
        let catalog = self.catalog;
        let text = |expr| Ok(Some((expr, Type::Text)));
        match (name, args) {
            ("pg_table_is_visible" | "pg_type_is_visible" | "pg_collation_is_visible", [oid]) => {
                Ok(Some((Expr::when(self.oid(oid)?.is_null(), Expr::NULL, Expr::TRUE), Type::Bool)))
            }
            ("pg_relation_is_publishable", [_]) => Ok(Some((Expr::FALSE, Type::Bool))),
            ("pg_get_userbyid", [_]) => Ok(Some((Expr::literal("weir"), Type::Name))),
            ("pg_encoding_to_char", [_]) => Ok(Some((Expr::literal("UTF8"), Type::Name))),
            // Nothing has a comment, and there are no extended statistics or triggers.
            (
                "obj_description"
                | "col_description"
                | "pg_get_statisticsobjdef_columns"
                | "pg_get_triggerdef",
                [_, ..],
            ) => text(Expr::NULL),
            ("pg_get_expr", [(stored, Type::Text), _, ..]) => text(stored.clone()),
            ("pg_get_viewdef", [oid, ..]) => {
                let views = catalog.views().map(|view| (view.id.0, view.sql.clone()));
                text(self.by_oid(oid, views)?)
            }
            ("pg_get_constraintdef", [oid, ..]) => {
                let all = definition::constraints(catalog);
                let all =
                    all.map(|(oid, table, c)| (oid, definition::constraint(catalog, table, c)));
                text(self.by_oid(oid, all)?)
            }
            ("pg_get_indexdef", [oid]) => {
                text(self.index_definition(oid, &(Expr::literal(0), Type::Int4))?)
            }
            ("pg_get_indexdef", [oid, column, _]) => text(self.index_definition(oid, column)?),
            ("pg_get_serial_sequence", [table, column]) => {
                text(self.serial_sequence(table, column)?)
            }
            ("format_type", [oid, modifier]) => text(self.format_type(oid, modifier)?),
            ("to_regtype", [name]) => Ok(Some((self.type_oid(name)?, Type::RegType))),
            ("to_regclass", [name]) => Ok(Some((self.relation_oid(name)?, Type::RegClass))),
            _ => Ok(None),
        }
    }

    /// `value` as a `regclass`, if it is a name and so needs the catalog.
    pub(super) fn name_to_regclass(&mut self, value: &Typed) -> Result<Option<Expr>> {
        match value {
            (Expr::Literal(Value::Text(name)), _) if name.parse::<u32>().is_ok() => Ok(None),
            (Expr::Literal(Value::Text(name)), _) => {
                let oid = match SystemTable::named(name.strip_prefix("pg_catalog.").unwrap_or(name))
                {
                    Some(table) => table.oid,
                    None => self.object_in_text(name)?.id().oid(),
                };
                Ok(Some(Expr::literal(i64::from(oid))))
            }
            (_, ty) if *ty == Type::Unknown || ty.is_string() => {
                let missing = Error::new(SqlState::UNDEFINED_TABLE, "relation does not exist");
                let absent = self.repeat(value)?.0.is_null();
                let otherwise = Expr::when(absent, Expr::NULL, Expr::Fail(missing));
                Ok(Some(Expr::Coalesce(vec![self.relation_oid(value)?, otherwise])))
            }
            _ => Ok(None),
        }
    }

    /// The name of the relation with this oid.
    pub(super) fn regclass_to_name(&mut self, oid: &Typed) -> Result<Expr> {
        let system = system::TABLES.iter().map(|table| (table.oid, table.name.to_owned()));
        let own = definition::relations(self.catalog).map(|o| (o.id().oid(), quoted(o.name())));
        self.by_oid(oid, system.chain(own))
    }

    fn relation_oid(&mut self, name: &Typed) -> Result<Expr> {
        let system = system::TABLES.iter().map(|table| ("pg_catalog", table.name, table.oid));
        let own = definition::relations(self.catalog).map(|o| ("public", o.name(), o.id().oid()));
        let spellings = system.chain(own).flat_map(|(schema, name, oid)| {
            let names = [quoted(name), format!("\"{name}\"")];
            let qualified = names.clone().map(|name| format!("{schema}.{name}"));
            names.into_iter().chain(qualified).map(move |name| (name.into(), i64::from(oid).into()))
        });
        let name = self.resolver.cast(name.clone(), &Type::Text, CastContext::Implicit)?;
        self.search((name, Type::Text), spellings, Type::Oid)
    }

    fn type_oid(&mut self, name: &Typed) -> Result<Expr> {
        let spellings = system::types().flat_map(|ty| {
            let short =
                if ty.element().is_some() { format!("{}[]", ty.name()) } else { ty.name().into() };
            [short, ty.to_string()].map(|name| (name.into(), i64::from(ty.oid()).into()))
        });
        let name = self.resolver.cast(name.clone(), &Type::Text, CastContext::Implicit)?;
        self.search((name, Type::Text), spellings, Type::Oid)
    }

    fn index_definition(&mut self, oid: &Typed, column: &Typed) -> Result<Expr> {
        let catalog = self.catalog;
        let answers = catalog.indexes().flat_map(|index| {
            let table = definition::table_of(catalog, index);
            let columns = index.columns.iter().map(|&column| quoted(&table.columns[column].name));
            let parts = [definition::index(catalog, index)].into_iter().chain(columns);
            parts.enumerate().map(|(part, text)| (format!("{} {part}", index.id.0), text))
        });
        let oid = (self.oid(oid)?, Type::Oid);
        self.by_pair(oid, column.clone(), answers)
    }

    fn serial_sequence(&mut self, table: &Typed, column: &Typed) -> Result<Expr> {
        let catalog = self.catalog;
        let answers = catalog.sequences().filter_map(|sequence| {
            let (table, column) = sequence.owner?;
            let key = format!("{} {}", table.0, catalog.table(table)?.columns[column].name);
            Some((key, format!("public.{}", quoted(&sequence.name))))
        });
        let table = (self.relation_oid(table)?, Type::Oid);
        self.by_pair(table, column.clone(), answers)
    }

    /// Knows every type without a modifier, and with those that some column has.
    fn format_type(&mut self, oid: &Typed, modifier: &Typed) -> Result<Expr> {
        let in_use = definition::relations(self.catalog).flat_map(|object| match object {
            Object::Table(table) => table.columns.iter().map(|c| c.ty.clone()).collect(),
            Object::View(view) => view.query.columns.iter().map(|c| c.ty.clone()).collect(),
            _ => Vec::new(),
        });
        let types = system::types().chain(in_use.filter(|ty| ty.typmod() >= 0));
        let answers = types.map(|ty| (format!("{} {}", ty.oid(), ty.typmod()), ty.to_string()));
        let modifier = self.resolver.cast(modifier.clone(), &Type::Int4, CastContext::Implicit)?;
        let modifier = Expr::Coalesce(vec![modifier, Expr::literal(-1)]);
        let oid = (self.oid(oid)?, Type::Oid);
        self.by_pair(oid, (modifier, Type::Int4), answers)
    }

    fn oid(&mut self, value: &Typed) -> Result<Expr> {
        self.resolver.cast(value.clone(), &Type::Oid, CastContext::Implicit)
    }

    fn by_oid(
        &mut self,
        oid: &Typed,
        answers: impl Iterator<Item = (u32, String)>,
    ) -> Result<Expr> {
        let key = (self.oid(oid)?, Type::Oid);
        self.search(
            key,
            answers.map(|(oid, text)| (i64::from(oid).into(), text.into())),
            Type::Text,
        )
    }

    /// The answer whose key is `first` and `second`, with a space between.
    fn by_pair(
        &mut self,
        first: Typed,
        second: Typed,
        answers: impl Iterator<Item = (String, String)>,
    ) -> Result<Expr> {
        let key = self
            .resolver
            .function("concat", vec![first, (Expr::literal(" "), Type::Text), second])?;
        self.search(key, answers.map(|(key, text)| (key.into(), text.into())), Type::Text)
    }

    /// The answer that goes with `key`, or NULL.
    fn search(
        &mut self,
        key: Typed,
        pairs: impl Iterator<Item = (Value, Value)>,
        ty: Type,
    ) -> Result<Expr> {
        refuse(self.environment.is_none(), "a function of the catalog in a definition")?;
        let (keys, answers): (Vec<Value>, Vec<Value>) = pairs.unzip();
        self.budget.charge(keys.len())?;
        let keys = (Expr::literal(keys), Type::array(key.1.clone()));
        let position = self.resolver.function("array_position", vec![keys, key])?;
        Ok(self.resolver.subscript((Expr::literal(answers), Type::array(ty)), position)?.0)
    }
}
