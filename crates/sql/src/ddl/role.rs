//! `CREATE`, `ALTER` and `DROP ROLE`, membership, and the settings that sessions start with.
//!
//! A password becomes a verifier here, and neither is ever quoted in an error.

use std::sync::Arc;

use pg_query::Node;
use pg_query::protobuf::{
    AlterRoleSetStmt, AlterRoleStmt, CreateRoleStmt, DefElem, DropRoleStmt, GrantRoleStmt,
    ObjectType, RoleSpec, RoleSpecType, RoleStmtType,
};
use weir_plan::{Edit, Namespace, Role, RoleId};
use weir_scram::Verifier;
use weir_types::{Error, Result, SqlState, fuel};

use super::editor::{Editor, describe};
use crate::ast::{self, bail, cast, refuse};
use crate::{Statement, bind};

/// The one stored setting that only a superuser may set or reset.
pub const LOG_MIN_DURATION: &str = "log_min_duration_statement";
/// How many settings a role may have for one database, or for all.
pub const MAX_SETTINGS: usize = 64;
/// How much a plain role may store for itself. That takes no grant, and counts toward the limit on the whole schema.
const MAX_OWN_SETTINGS_BYTES: usize = 64 << 10;

/// The role whose password `alter` sets, if it does nothing else. The name is empty for `CURRENT_USER`.
pub(super) fn password_of(alter: &AlterRoleStmt) -> Option<&str> {
    let [Node { node: Some(pg_query::NodeEnum::DefElem(option)) }] = &alter.options[..] else {
        return None;
    };
    use pg_query::protobuf::RoleSpecType::{RolespecCurrentRole, RolespecCurrentUser};
    let role = alter.role.as_ref().filter(|_| option.defname == "password")?;
    let is_current = matches!(role.roletype(), RolespecCurrentRole | RolespecCurrentUser);
    (is_current || !role.rolename.is_empty()).then_some(&role.rolename)
}

/// A stand-in for the predefined role with this name.
fn monitor(name: &str) -> Option<Role> {
    RoleId::MONITORS.iter().find(|it| it.1 == name).map(|&(id, name)| Role::new(id, name))
}

impl Editor {
    pub(super) fn create_role(&mut self, create: &CreateRoleStmt) -> Result<()> {
        let name = &create.role;
        if self.catalog.roles().named(name).is_some() {
            bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
        }
        if name.starts_with("pg_") {
            bail!(RESERVED_NAME, "role name \"{name}\" is reserved");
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
                "createdb" => role.creates_databases = ast::option_flag(option)?,
                "addroleto" => {
                    for group in &cast!(ast::required(&option.arg)?, List).items {
                        let group = cast!(group, RoleSpec);
                        role.member_of.insert(
                            monitor(&group.rolename).map_or_else(|| self.role(group), Ok)?.id,
                        );
                    }
                }
                // These say what is true of every role.
                "connectionlimit" if ast::option_text(option)? == "-1" => {}
                "inherit" if ast::option_flag(option)? => {}
                "createrole" | "isreplication" | "bypassrls" if !ast::option_flag(option)? => {}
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
        let before = self.catalog.clone();
        for spec in &drop.roles {
            fuel::check_stop()?;
            match self.role(cast!(spec, RoleSpec)) {
                Ok(Role { id: RoleId::ROOT, name, .. }) => {
                    bail!(DEPENDENT_OBJECTS_STILL_EXIST, "role \"{name}\" cannot be dropped")
                }
                Ok(role) => {
                    self.check_owns_nothing(&role)?;
                    self.put(Edit::RemoveRole(role.id));
                }
                Err(error) => {
                    self.skip(drop.missing_ok && error.code == SqlState::UNDEFINED_OBJECT, error)?;
                }
            }
        }
        self.adopt_orphans(&before);
        Ok(())
    }

    /// What a superuser owns passes to the first one, which has the same rights.
    fn check_owns_nothing(&self, role: &Role) -> Result<()> {
        let (all, objects) = (self.catalog.namespaces(), self.catalog.objects());
        let namespaces = all.all().filter(|it| it.owner == role.id);
        let mut owned =
            (objects.filter(|it| it.belongs().is_some_and(|it| it.owner == role.id)).map(describe))
                .chain(namespaces.map(|it| format!("{} {}", Namespace::kind(it), it.name)));
        let Some(first) = owned.next().filter(|_| !role.superuser) else { return Ok(()) };
        let message =
            format!("role \"{}\" cannot be dropped because some objects depend on it", role.name);
        Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_detail(format!("owner of {first}")))
    }

    pub(super) fn role(&self, spec: &RoleSpec) -> Result<Role> {
        match spec.roletype() {
            RoleSpecType::RolespecCurrentUser | RoleSpecType::RolespecCurrentRole => {
                self.role_named(self.viewpoint().role_name(self.path.role))
            }
            RoleSpecType::RolespecSessionUser => {
                Err(Error::unsupported("SESSION_USER as a role's name"))
            }
            RoleSpecType::RolespecPublic => self.role_named("public"),
            _ => self.role_named(&spec.rolename),
        }
    }

    pub(super) fn role_named(&self, name: &str) -> Result<Role> {
        let Some(role) = self.catalog.roles().named(name) else {
            refuse(
                monitor(name).is_some(),
                &format!("using {name} other than to give it members"),
            )?;
            bail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
        };
        Ok(Role::clone(role))
    }

    pub(super) fn everyone(&self) -> Role {
        Role::clone(self.catalog.roles().get(RoleId::PUBLIC).expect("it cannot be dropped"))
    }

    /// `GRANT` or `REVOKE` of membership.
    pub(super) fn grant_roles(&mut self, grant: &GrantRoleStmt) -> Result<()> {
        refuse(!grant.opt.is_empty(), "an option on the membership of a role")?;
        for group in &grant.granted_roles {
            for member in &grant.grantee_roles {
                fuel::check_stop()?;
                let name = &cast!(group, AccessPriv).priv_name;
                let group = monitor(name).map_or_else(|| self.role_named(name), Ok)?;
                let mut member = self.role(cast!(member, RoleSpec))?;
                let above = self.catalog.roles().memberships(&group);
                if !grant.is_grant {
                    member.member_of.remove(&group.id);
                } else if above.iter().any(|role| role.id == member.id) {
                    let (group, member) = (&group.name, &member.name);
                    bail!(
                        INVALID_GRANT_OPERATION,
                        "role \"{group}\" is a member of role \"{member}\""
                    );
                } else {
                    member.member_of.insert(group.id);
                }
                self.put(Edit::PutRole(Arc::new(member)));
            }
        }
        Ok(())
    }

    /// `ALTER ROLE ... SET`, of one role or all, and in one database or all. The session has checked the value.
    pub(super) fn alter_role_set(&mut self, alter: &AlterRoleSetStmt) -> Result<()> {
        let mut role =
            alter.role.as_ref().map_or_else(|| Ok(self.everyone()), |it| self.role(it))?;
        let database = Some(&alter.database).filter(|name| !name.is_empty());
        let database =
            database.map(|it| self.namespace(ObjectType::ObjectDatabase, it)).transpose()?;
        match &database {
            Some(database) if role.id == RoleId::PUBLIC => self.check_namespace_owner(database)?,
            _ if role.id == self.path.role || self.viewpoint().is_superuser() => {}
            _ => bail!(INSUFFICIENT_PRIVILEGE, "permission denied"),
        }
        let bytes = |role: &Role| -> usize {
            role.settings.values().flatten().map(|(name, value)| name.len() + value.len()).sum()
        };
        let most = bytes(&role).max(MAX_OWN_SETTINGS_BYTES);
        let settings = role.settings.entry(database.map(|it| it.id)).or_default();
        let is_superuser = self.viewpoint().is_superuser();
        let may_reset = |name: &str| is_superuser || name != LOG_MIN_DURATION;
        match bind::set(alter.setstmt.as_ref().ok_or_else(ast::malformed)?)? {
            Statement::Set { name, value: Some(value), .. } => drop(settings.insert(name, value)),
            Statement::Set { name, .. } | Statement::Reset(Some(name)) => {
                if !may_reset(&name) {
                    bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{name}\"");
                }
                drop(settings.remove(&name))
            }
            Statement::Reset(None) => settings.retain(|name, _| !may_reset(name)),
            _ => return Err(Error::unsupported("this form of SET for a role or a database")),
        }
        if settings.len() > MAX_SETTINGS {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a role or a database can have at most {MAX_SETTINGS} settings"
            );
        }
        if bytes(&role) > most && role.id == self.path.role && !role.superuser {
            let kib = MAX_OWN_SETTINGS_BYTES >> 10;
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a role can store at most {kib} KiB of settings for itself"
            );
        }
        role.settings.retain(|_, settings| !settings.is_empty());
        self.put(Edit::PutRole(Arc::new(role)));
        Ok(())
    }
}
