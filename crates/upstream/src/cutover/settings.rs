//! Gives Weir's sessions the [defaults](Defaults) of the upstream's: those of its database, and of each role that has a namesake here.
//!
//! Nothing that was set in Weir is replaced. If it differs, that is a loss.

use std::sync::Arc;

use itertools::Itertools;
use weir_cluster::FORMAT_AFTER_0_3;
use weir_expr::quote_ident;
use weir_plan::{Edit, Role, RoleId};
use weir_sql::ddl::MAX_SETTINGS;
use weir_types::Result;

use super::losses::{Kind, Loss};
use crate::catalog::{Defaults, ISOLATION, SERVER_SETTINGS, literal, spell};
use crate::editor::Editor;
use crate::term::Term;

/// Stages all that Weir can have, and says what it has staged and what it cannot.
pub fn stage(editor: &mut Editor, term: &Term) -> Vec<Loss> {
    let Some(defaults) = Defaults::of(&editor.draft().origin().state, term.id) else {
        // They are read for each cutover, unless the upstream is away or some node is of release 0.3.
        let is_upgraded = editor.draft().origin().state.format.0 >= FORMAT_AFTER_0_3;
        let message = "sessions go without the upstream's defaults, such as its isolation level: they have never been read";
        return vec![
            if is_upgraded { Kind::Upstream } else { Kind::Settings }.loss(message.to_owned()),
        ];
    };
    let mut stager = Stager { editor, term, losses: Vec::new() };
    for (name, _) in SERVER_SETTINGS.iter().filter(|it| !defaults.database.contains_key(it.0)) {
        stager.losses.push(Kind::Settings.loss(format!(
            "sessions go without the upstream's default {name}: a setting of Weir's role there hides it, until ALTER DATABASE sets it too"
        )));
    }
    for (name, value) in &defaults.database {
        stager.set(RoleId::PUBLIC, name, value);
    }
    for (role, own) in &defaults.roles {
        let namesake = stager.editor.catalog().roles().named(role).map(|it| it.id);
        if let Some(id) = namesake {
            own.values.iter().for_each(|(name, value)| stager.set(id, name, value));
            continue;
        }
        let is_special = |(name, value): &(&String, &String)| {
            let usual = defaults.database.get(*name);
            usual.is_none_or(|it| stager.spell(name, it) != stager.spell(name, value))
        };
        let list = own.values.iter().filter(is_special).map(|(name, it)| show(name, it)).join(", ");
        if own.uses_tables && !list.is_empty() {
            stager.losses.push(Kind::Settings.loss(format!(
                "the sessions of role {} go without {list}: create a role of that name to keep it",
                quote_ident(role)
            )));
        }
    }
    stager.losses
}

struct Stager<'a> {
    editor: &'a mut Editor,
    term: &'a Term,
    losses: Vec<Loss>,
}

impl Stager<'_> {
    /// As `ALTER ROLE ... IN DATABASE ... SET` does. `PUBLIC` stands for all roles.
    fn set(&mut self, id: RoleId, name: &str, value: &str) {
        let (catalog, database) = (self.editor.catalog().clone(), self.term.definition.database);
        let mut role = Role::clone(catalog.roles().get(id).expect("it was found in this catalog"));
        let whose = match id {
            RoleId::PUBLIC => "sessions".to_owned(),
            _ => format!("the sessions of role {}", quote_ident(&role.name)),
        };
        let shown = show(name, value);
        let loss = |why: &str| Kind::Settings.loss(format!("{whose} go without {shown}: {why}"));
        let Some(value) = self.spell(name, value).ok() else {
            return self.losses.push(loss("Weir lacks that value"));
        };
        let stored = [Some(database), None].iter().find_map(|it| role.settings.get(it)?.get(name));
        if let Some(stored) = stored {
            let differs = self.spell(name, stored) != Ok(value);
            return self.losses.extend(differs.then(|| loss("another value has been set here")));
        }
        // The isolation level is always stored, since ALTER SYSTEM may have set another.
        let is_usual = SERVER_SETTINGS.contains(&(name, &value)) && name != ISOLATION;
        if is_usual
            && (id == RoleId::PUBLIC
                || catalog.roles().settings_of(&role, database).all(|it| it.0 != name))
        {
            return;
        }
        let settings = role.settings.entry(Some(database)).or_default();
        if settings.len() >= MAX_SETTINGS {
            return self.losses.push(loss("there are too many settings"));
        }
        settings.insert(name.to_owned(), value);
        self.editor.put(Edit::PutRole(Arc::new(role)));
        let message = format!("after the cutover, {whose} start with {shown}, as at the upstream");
        self.losses.push(Loss::warning(message));
    }

    fn spell(&self, name: &str, value: &str) -> Result<String, String> {
        spell(self.term.check_setting, name, value)
    }
}

/// The value of an application's own setting may be a secret.
fn show(name: &str, value: &str) -> String {
    if name.contains('.') { name.to_owned() } else { format!("{name} = {}", literal(value)) }
}
