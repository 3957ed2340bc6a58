//! `CREATE`, `ALTER` and `DROP ROLE`, `GRANT` and `REVOKE`.
//!
//! A password becomes a verifier here, and neither is ever quoted in an error.

use std::sync::Arc;

use pg_query::Node;
use pg_query::protobuf::{
    AlterRoleStmt, CreateRoleStmt, DefElem, DropRoleStmt, GrantStmt, GrantTargetType, ObjectType,
    RoleSpec, RoleSpecType, RoleStmtType,
};
use weir_plan::{Edit, Object, Privilege, Role, RoleId};
use weir_scram::Verifier;
use weir_types::{Error, Result, SqlState, fuel};

use super::editor::{Editor, subject, wrong_kind};
use crate::ast::{self, bail, cast, refuse};

const ON_RELATIONS: &[(&str, Privilege)] = &[
    ("select", Privilege::Select),
    ("insert", Privilege::Insert),
    ("update", Privilege::Update),
    ("delete", Privilege::Delete),
    ("truncate", Privilege::Truncate),
];
const ON_SEQUENCES: &[(&str, Privilege)] = &[("usage", Privilege::Usage)];

/// The role whose password `alter` sets, if it does nothing else.
pub(super) fn password_of(alter: &AlterRoleStmt) -> Option<&str> {
    let [Node { node: Some(pg_query::NodeEnum::DefElem(option)) }] = &alter.options[..] else {
        return None;
    };
    (option.defname == "password").then_some(&alter.role.as_ref()?.rolename)
}

impl Editor {
    pub(super) fn create_role(&mut self, create: &CreateRoleStmt) -> Result<()> {
        let name = &create.role;
        if self.catalog.roles().named(name).is_some() {
            bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
        }
        let login = create.stmt_type() == RoleStmtType::RolestmtUser;
        let role = Role { login, ..Role::new(RoleId(self.fresh_id()), name) };
        self.put_role(role, &create.options)
    }

    pub(super) fn alter_role(&mut self, alter: &AlterRoleStmt) -> Result<()> {
        let role = self.role(alter.role.as_ref().ok_or_else(ast::malformed)?)?;
        self.put_role(role, &alter.options)
    }

    fn put_role(&mut self, mut role: Role, options: &[Node]) -> Result<()> {
        let mut seen = Vec::new();
        for option in options {
            let option = cast!(option, DefElem);
            let name = option.defname.as_str();
            if seen.contains(&name) {
                bail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            seen.push(name);
            match name {
                "password" => role.password = self.verifier(&role, option)?,
                "superuser" => role.superuser = ast::option_flag(option)?,
                "canlogin" => role.login = ast::option_flag(option)?,
                // These say what is true of every role.
                "inherit" if ast::option_flag(option)? => {}
                "createdb" | "createrole" | "isreplication" | "bypassrls"
                    if !ast::option_flag(option)? => {}
                _ => return Err(Error::unsupported(format!("the role option {name}"))),
            }
        }
        if role.id == RoleId::ROOT && !(role.superuser && role.login) {
            bail!(INSUFFICIENT_PRIVILEGE, "role \"{}\" must keep LOGIN and SUPERUSER", role.name);
        }
        self.put(Edit::PutRole(Arc::new(role)));
        Ok(())
    }

    /// As in PostgreSQL, an empty password is none.
    fn verifier(&self, role: &Role, option: &DefElem) -> Result<Option<Verifier>> {
        let text = option.arg.as_deref().and_then(ast::constant_text).unwrap_or_default();
        if text.starts_with(weir_scram::MECHANISM) {
            let Some(verifier) = Verifier::parse(&text) else {
                bail!(INVALID_PARAMETER_VALUE, "invalid SCRAM verifier")
            };
            return Ok(Some(verifier));
        }
        let is_hash = |hex: &str| hex.len() == 32 && hex.bytes().all(|b| b.is_ascii_hexdigit());
        refuse(text.strip_prefix("md5").is_some_and(is_hash), "an MD5 password")?;
        let seed = format!("{} {} {}", role.name, self.now, self.catalog.version());
        Ok((!text.is_empty()).then(|| Verifier::new(&text, seed.as_bytes())))
    }

    /// A role's grants go with it.
    pub(super) fn drop_roles(&mut self, drop: &DropRoleStmt) -> Result<()> {
        for spec in &drop.roles {
            fuel::check_stop()?;
            match self.role(cast!(spec, RoleSpec)) {
                Ok(Role { id: RoleId::ROOT, name, .. }) => {
                    bail!(DEPENDENT_OBJECTS_STILL_EXIST, "role \"{name}\" cannot be dropped")
                }
                Ok(role) => self.put(Edit::RemoveRole(role.id)),
                Err(error) => {
                    self.skip(drop.missing_ok && error.code == SqlState::UNDEFINED_OBJECT, error)?;
                }
            }
        }
        Ok(())
    }

    fn role(&self, spec: &RoleSpec) -> Result<Role> {
        let name = &spec.rolename;
        refuse(spec.roletype() != RoleSpecType::RolespecCstring, "a keyword for a role's name")?;
        let Some(role) = self.catalog.roles().named(name) else {
            bail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
        };
        Ok(Role::clone(role))
    }

    /// `GRANT` or `REVOKE`.
    pub(super) fn grant(&mut self, grant: &GrantStmt) -> Result<()> {
        refuse(grant.grant_option, "GRANT OPTION")?;
        refuse(grant.grantor.is_some(), "GRANTED BY")?;
        let (objects, privileges) = (self.granted_objects(grant)?, privileges(grant)?);
        for grantee in &grant.grantees {
            fuel::check_stop()?;
            let grantee = cast!(grantee, RoleSpec);
            let mut role = match self.catalog.roles().get(RoleId::PUBLIC) {
                Some(all) if grantee.roletype() == RoleSpecType::RolespecPublic => Role::clone(all),
                _ => self.role(grantee)?,
            };
            role.grants.retain(|(object, _)| self.catalog.object(*object).is_some());
            for object in &objects {
                fuel::check_stop()?;
                for &privilege in &privileges {
                    match grant.is_grant {
                        true => role.grants.insert((object.id(), privilege)),
                        false => role.grants.remove(&(object.id(), privilege)),
                    };
                }
            }
            self.put(Edit::PutRole(Arc::new(role)));
        }
        Ok(())
    }

    fn granted_objects(&self, grant: &GrantStmt) -> Result<Vec<Object>> {
        let (kind, fits): (_, fn(&Object) -> bool) = match grant.objtype() {
            ObjectType::ObjectTable => ("table or view", |object| {
                matches!(object, Object::View(_))
                    || matches!(object, Object::Table(t) if t.derivation.is_none())
            }),
            ObjectType::ObjectSequence => ("sequence", |o| matches!(o, Object::Sequence(_))),
            _ => return Err(Error::unsupported("a privilege on other than a relation")),
        };
        if grant.targtype() == GrantTargetType::AclTargetAllInSchema {
            if let Some(schema) = ast::names(&grant.objects)?.iter().find(|s| **s != "public") {
                bail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist");
            }
            return Ok(self.catalog.objects().filter(|object| fits(object)).cloned().collect());
        }
        let named = |relation: &Node| {
            let object = self.relation(subject(Some(cast!(relation, RangeVar)))?)?;
            if fits(&object) { Ok(object) } else { Err(wrong_kind(object.name(), kind)) }
        };
        grant.objects.iter().map(named).collect()
    }
}

fn privileges(grant: &GrantStmt) -> Result<Vec<Privilege>> {
    let known = match grant.objtype() {
        ObjectType::ObjectSequence => ON_SEQUENCES,
        _ => ON_RELATIONS,
    };
    if grant.privileges.is_empty() {
        return Ok(known.iter().map(|&(_, privilege)| privilege).collect());
    }
    let named = |node: &Node| {
        let given = cast!(node, AccessPriv);
        refuse(!given.cols.is_empty(), "a privilege on columns")?;
        match known.iter().find(|(name, _)| *name == given.priv_name) {
            Some(&(_, privilege)) => Ok(privilege),
            None => {
                let name = given.priv_name.to_uppercase();
                Err(Error::unsupported(format!("the privilege {name} on this kind of object")))
            }
        }
    };
    grant.privileges.iter().map(named).collect()
}
