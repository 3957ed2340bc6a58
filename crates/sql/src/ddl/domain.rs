//! `CREATE`, `ALTER`, `DROP` and `COMMENT ON DOMAIN`, and the copies of domains' constraints in tables.
//!
//! A domain names nothing else in the catalog, so no other change can outdate it.

use pg_query::protobuf::{
    AlterDomainStmt, ConstrType, Constraint, CreateDomainStmt, DropStmt, ObjectType,
};
use pg_query::{Node, NodeEnum};
use weir_plan::{Check, Column, Definition, Domain, Object, ReferentialAction, Table};
use weir_types::{DomainId, Error, Result, SqlState, fuel};

use super::editor::{Editor, choose_name};
use crate::ast::{self, bail, cast, refuse};
use crate::bind::{self, Text};
use crate::viewpoint::qualified_name;

/// The command tag of `node`, if it is about a domain.
pub(super) fn tag(node: &NodeEnum) -> Option<&'static str> {
    let (kind, tag) = match node {
        NodeEnum::CreateDomainStmt(_) => return Some("CREATE DOMAIN"),
        NodeEnum::AlterDomainStmt(_) => return Some("ALTER DOMAIN"),
        _ => super::subject_and_tag(node, "ALTER DOMAIN", "DROP DOMAIN")?,
    };
    matches!(kind, ObjectType::ObjectDomain | ObjectType::ObjectDomconstraint).then_some(tag)
}

fn check_stands_alone(definition: &Definition) -> Result<()> {
    refuse(
        !definition.vocabulary.is_empty(),
        "a domain that uses a type, a function or a sequence of your own",
    )
}

/// The place among the checks of `domain` of the one with this name.
fn place_of(domain: &Domain, name: &str) -> Result<usize> {
    domain.checks.iter().position(|it| it.name == name).ok_or_else(|| {
        let message = format!("constraint \"{name}\" of domain \"{}\" does not exist", domain.name);
        Error::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

/// Gives `domain` one more check.
fn insert_check(domain: &mut Domain, check: Check) -> Result<()> {
    let Err(place) = domain.checks.binary_search_by(|it| it.name.cmp(&check.name)) else {
        bail!(
            DUPLICATE_OBJECT,
            "constraint \"{}\" for domain \"{}\" already exists",
            check.name,
            domain.name
        );
    };
    domain.checks.insert(place, check);
    Ok(())
}

impl Editor {
    /// Runs a statement that has a [`tag`].
    pub(super) fn change_domain(&mut self, node: &NodeEnum) -> Result<()> {
        let subject = |object: &Option<Box<Node>>| {
            self.domain_named(&cast!(ast::required(object)?, List).items)
        };
        let new = match node {
            NodeEnum::CreateDomainStmt(create) => self.new_domain(create)?,
            NodeEnum::AlterDomainStmt(alter) => self.altered_domain(alter)?,
            NodeEnum::DropStmt(drop) => return self.drop_domains(drop),
            NodeEnum::AlterOwnerStmt(alter) => {
                return self
                    .give(Object::Domain(subject(&alter.object)?.into()), alter.newowner.as_ref());
            }
            NodeEnum::AlterObjectSchemaStmt(alter) => {
                return self
                    .move_to(Object::Domain(subject(&alter.object)?.into()), &alter.newschema);
            }
            NodeEnum::RenameStmt(rename) => {
                let (mut domain, name) = (subject(&rename.object)?, rename.newname.clone());
                if rename.rename_type() == ObjectType::ObjectDomain {
                    self.check_type_name(domain.belongs.schema, &name)?;
                    domain.name = name;
                } else {
                    let old = domain.checks.remove(place_of(&domain, &rename.subname)?);
                    insert_check(&mut domain, Check { name, ..old })?;
                }
                domain
            }
            NodeEnum::CommentStmt(statement)
                if statement.objtype() == ObjectType::ObjectDomconstraint =>
            {
                let [of, name] = &cast!(ast::required(&statement.object)?, List).items[..] else {
                    return Err(ast::malformed());
                };
                let mut domain = self.domain_named(&cast!(of, TypeName).names)?;
                let place = place_of(&domain, &cast!(name, String).sval)?;
                domain.checks[place].comment =
                    Some(statement.comment.clone()).filter(|text| !text.is_empty());
                domain
            }
            NodeEnum::CommentStmt(statement) => {
                let mut domain =
                    self.domain_named(&cast!(ast::required(&statement.object)?, TypeName).names)?;
                domain.base.comment =
                    Some(statement.comment.clone()).filter(|text| !text.is_empty());
                domain
            }
            _ => return Err(ast::malformed()),
        };
        self.replace_used(Object::Domain(new.into()))
    }

    pub(super) fn domain_named(&self, name: &[Node]) -> Result<Domain> {
        let name = ast::names(name)?;
        let Some(found) = self.viewpoint().domain_named(&name) else {
            if self.viewpoint().enum_named(&name).is_some() {
                bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a domain", name.join("."));
            }
            bail!(UNDEFINED_OBJECT, "type \"{}\" does not exist", name.join("."));
        };
        self.check_owner(&Object::Domain(found.clone())).map(|()| Domain::clone(found))
    }

    fn new_domain(&mut self, create: &CreateDomainStmt) -> Result<Domain> {
        let name = qualified_name(&ast::names(&create.domainname)?)?;
        let (belongs, name) = self.new_name(Some(&name))?;
        self.check_type_name(belongs.schema, name)?;
        let ty = create.type_name.as_ref().ok_or_else(ast::malformed)?;
        let base = self.typed_column(ty, create.coll_clause.as_deref())?;
        refuse(base.domain.is_some() || base.ty.has_enum(), "a domain over a type of your own")?;
        let mut domain = Domain {
            id: DomainId(self.fresh_id()),
            name: name.to_owned(),
            belongs,
            base,
            checks: Vec::new(),
        };
        for constraint in &create.constraints {
            fuel::check_stop()?;
            self.constrain_domain(&mut domain, cast!(constraint, Constraint))?;
        }
        Ok(domain)
    }

    fn altered_domain(&mut self, alter: &AlterDomainStmt) -> Result<Domain> {
        let mut domain = self.domain_named(&alter.type_name)?;
        // These are the parser's codes.
        match alter.subtype.as_str() {
            "T" => self.set_domain_default(&mut domain, alter.def.as_deref())?,
            "O" | "N" => domain.base.not_null = alter.subtype == "O",
            "C" => {
                self.constrain_domain(&mut domain, cast!(ast::required(&alter.def)?, Constraint))?
            }
            "X" => match place_of(&domain, &alter.name) {
                Ok(place) => drop(domain.checks.remove(place)),
                Err(missing) => self.skip(alter.missing_ok, missing)?,
            },
            "V" => {
                let place = place_of(&domain, &alter.name)?;
                let check = &mut domain.checks[place];
                (check.not_valid, check.is_broken) = (false, false);
            }
            _ => return Err(ast::malformed()),
        }
        Ok(domain)
    }

    fn constrain_domain(&self, domain: &mut Domain, constraint: &Constraint) -> Result<()> {
        match constraint.contype() {
            ConstrType::ConstrNull => {}
            ConstrType::ConstrNotnull => domain.base.not_null = true,
            ConstrType::ConstrDefault => {
                self.set_domain_default(domain, constraint.raw_expr.as_deref())?
            }
            ConstrType::ConstrCheck => {
                let text = Text::New(
                    ast::required(&constraint.raw_expr)?,
                    self.zone_of_check(&constraint.conname),
                    &self.path,
                );
                let (expr, definition) = bind::domain_check(text, &domain.base, &self.catalog)?;
                self.check_interval_style(text, bind::Defined::DomainCheck(&domain.base))?;
                check_stands_alone(&definition)?;
                let name = match constraint.conname.as_str() {
                    "" => choose_name(&[&*domain.name], "check", |it| place_of(domain, it).is_ok()),
                    name => name.to_owned(),
                };
                let not_valid = constraint.skip_validation;
                insert_check(domain, Check { name, definition, not_valid, ..Check::of(expr) })?;
            }
            _ => bail!(SYNTAX_ERROR, "this kind of constraint is not possible for domains"),
        }
        Ok(())
    }

    fn set_domain_default(&self, domain: &mut Domain, node: Option<&Node>) -> Result<()> {
        let named = Column { name: domain.name.clone(), ..domain.base.clone() };
        let bind =
            |node| bind::default(Text::New(node, &self.zone, &self.path), &named, &self.catalog);
        domain.base.set_default(node.map(bind).transpose()?);
        domain.base.default_definition.iter().try_for_each(check_stands_alone)
    }

    fn drop_domains(&mut self, drop: &DropStmt) -> Result<()> {
        self.drop_types(drop, |editor, name| Ok(Object::Domain(editor.domain_named(name)?.into())))
    }

    /// Gives every table the present constraints of its columns' domains. A migration then checks those that are new to it.
    pub(super) fn copy_domain_checks(&mut self) -> Result<()> {
        let catalog = self.catalog.clone();
        for table in catalog.tables() {
            let domains = table
                .visible_columns()
                .filter_map(|(number, it)| Some((number, catalog.domain(it.domain?)?)));
            let mut wanted = Vec::from_iter(domains.flat_map(|(number, it)| it.checks_of(number)));
            wanted.sort_by(|a, b| a.name.cmp(&b.name));
            if !table.checks.iter().filter(|it| it.domain.is_some()).eq(&wanted) {
                fuel::check_stop()?;
                self.edit_table(table.id, |table| {
                    table.checks.retain(|it| it.domain.is_none());
                    table.checks.append(&mut wanted);
                });
            }
            refuse(self.sets_domain_default(table), "SET DEFAULT to the default of a domain")?;
        }
        Ok(())
    }

    /// Whether a foreign key of `table` would need the default of a domain. Its action knows only the column's own.
    fn sets_domain_default(&self, table: &Table) -> bool {
        let keys = table
            .foreign_keys
            .iter()
            .filter(|it| [it.on_delete, it.on_update].contains(&ReferentialAction::SetDefault));
        let mut columns = keys.flat_map(|it| &it.columns).map(|&it| &table.columns[it]);
        columns.any(|it| self.catalog.default_source(it).default != it.default)
    }
}
