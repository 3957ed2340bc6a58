//! The forms of `ALTER TABLE` and `ALTER INDEX` that change a property of something, and no row.

use pg_query::Node;
use pg_query::protobuf::{AlterTableCmd, AlterTableType, AtAlterConstraint};
use weir_plan::{Index, Table};
use weir_types::{Error, Result, SqlState, fuel};

use super::alter::column_error;
use super::constraint::timing;
use super::editor::{Editor, column_of};
use super::storage;
use crate::ast::{self, bail, cast, refuse};

impl Editor {
    /// To its migration the constraint is then a new one, which the old rows are checked against.
    pub(super) fn validate_constraint(&mut self, table: &Table, name: &str) -> Result<()> {
        self.check_has_constraint(table, name)?;
        if self.key_constraint(table, name).is_some() {
            return Err(wrong_constraint(table, name, "foreign key or check"));
        }
        let key = table.foreign_keys.iter().find(|it| it.name == name && it.not_valid);
        if key.is_some_and(|key| key.skips_checks || key.skips_actions) {
            return Err(weir_types::Error::unsupported(
                "validating a foreign key whose triggers are disabled",
            ));
        }
        self.edit_table(table.id, |table| {
            for key in table.foreign_keys.iter_mut().filter(|it| it.name == name && it.not_valid) {
                (key.not_valid, key.is_broken, key.has_skipped) = (false, false, false);
            }
            for check in table.checks.iter_mut().filter(|it| it.name == name) {
                (check.not_valid, check.is_broken) = (false, false);
            }
        });
        Ok(())
    }

    pub(super) fn alter_constraint(
        &mut self,
        table: &Table,
        alter: &AtAlterConstraint,
    ) -> Result<()> {
        refuse(
            alter.alter_enforceability || alter.alter_inheritability,
            "this form of ALTER CONSTRAINT",
        )?;
        self.check_has_constraint(table, &alter.conname)?;
        let nth = table.foreign_keys.iter().position(|key| key.name == alter.conname);
        let nth = nth.ok_or_else(|| wrong_constraint(table, &alter.conname, "foreign key"))?;
        let timing = timing(alter.deferrable, alter.initdeferred);
        self.edit_table(table.id, |table| table.foreign_keys[nth].timing = timing);
        Ok(())
    }

    /// Makes an ordinary column of a generated one. It keeps its values.
    pub(super) fn drop_expression(
        &mut self,
        table: &Table,
        number: usize,
        if_exists: bool,
    ) -> Result<()> {
        let column = &table.columns[number];
        if column.generated.is_none() {
            let (code, fault) =
                (SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "is not a stored generated column");
            return self.skip(if_exists, column_error(code, (table, column), fault));
        }
        self.edit_table(table.id, |table| table.columns[number].generated = None);
        Ok(())
    }

    /// The forms that concern [storage](storage), and those that are refused.
    pub(super) fn alter_properties(
        &mut self,
        table: &Table,
        command: &AlterTableCmd,
    ) -> Result<()> {
        use AlterTableType::*;
        let check_index =
            |name: &str| match self.catalog.indexes_of(table.id).iter().any(|it| it.name == name) {
                true => Ok(()),
                false => bail!(
                    UNDEFINED_OBJECT,
                    "index \"{name}\" for table \"{}\" does not exist",
                    table.name
                ),
            };
        match command.subtype() {
            AtSetStatistics | AtSetStorage | AtSetCompression | AtSetOptions | AtResetOptions => {
                column_of(table, &command.name).map(drop)
            }
            // Every index holds whole rows in its order, and every change in the log has the whole old row.
            AtClusterOn => check_index(&command.name),
            AtReplicaIdentity => {
                match cast!(ast::required(&command.def)?, ReplicaIdentityStmt).name.as_str() {
                    "" => Ok(()),
                    name => check_index(name),
                }
            }
            AtDropCluster | AtDropOids | AtSetLogged | AtSetUnLogged => Ok(()),
            // No user can have made a trigger or a policy.
            AtEnableTrigUser | AtDisableTrigUser => Ok(()),
            AtNoForceRowSecurity => ast::refuse(
                table.row_security == weir_plan::RowSecurity::Forced,
                "NO FORCE of an upstream's row security",
            ),
            AtDisableRowSecurity => {
                self.edit_table(table.id, super::foreign::give_up_policies);
                Ok(())
            }
            AtEnableTrigAll | AtDisableTrigAll => {
                self.skip_foreign_keys(table, command.subtype() == AtDisableTrigAll)
            }
            AtSetAccessMethod => storage::check_place("", &command.name),
            AtSetRelOptions => {
                let given = &cast!(ast::required(&command.def)?, List).items;
                let others = self.give_up_marks(table.id, given)?;
                let options = storage::set(&table.options, &others, storage::OF_TABLE)?;
                self.edit_table(table.id, |table| table.options = options);
                Ok(())
            }
            _ => {
                let options = altered_options(&table.options, command, storage::OF_TABLE)?;
                self.edit_table(table.id, |table| table.options = options);
                Ok(())
            }
        }
    }

    /// Stops or resumes what writes to `table` do for foreign keys, whose triggers are the only ones that it has.
    /// As in PostgreSQL, the rows that are written meanwhile are never checked.
    fn skip_foreign_keys(&mut self, table: &Table, skips: bool) -> Result<()> {
        let catalog = self.catalog.clone();
        for (child, key) in catalog.foreign_keys() {
            let is_referrer = catalog.index(key.references).is_some_and(|it| it.table == table.id);
            if child.id != table.id && !is_referrer {
                continue;
            }
            if !self.viewpoint().is_superuser() {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied: the triggers of \"{}\" are system triggers",
                    key.name
                );
            }
            fuel::check_stop()?;
            self.edit_table(child.id, |child| {
                for own in child.foreign_keys.iter_mut().filter(|own| own.name == key.name) {
                    own.skips_checks = if child.id == table.id { skips } else { own.skips_checks };
                    own.skips_actions = if is_referrer { skips } else { own.skips_actions };
                    own.has_skipped |= skips;
                }
            });
        }
        Ok(())
    }

    pub(super) fn alter_index(&mut self, index: &Index, commands: &[Node]) -> Result<()> {
        let mut index = index.clone();
        for command in commands {
            let (options, command) = (&index.clauses.options, cast!(command, AlterTableCmd));
            index.clauses.options = altered_options(options, command, storage::OF_INDEX)?;
        }
        self.put(index);
        Ok(())
    }
}

/// The storage parameters that `command` leaves.
pub(super) fn altered_options(
    kept: &[String],
    command: &AlterTableCmd,
    known: &[&str],
) -> Result<Vec<String>> {
    use AlterTableType::*;
    let given = || Ok::<_, Error>(&cast!(ast::required(&command.def)?, List).items);
    let refused = match command.subtype() {
        AtSetRelOptions => return storage::set(kept, given()?, known),
        AtResetRelOptions => return storage::reset(kept, given()?),
        AtSetTableSpace => return storage::check_place(&command.name, "").map(|()| kept.to_vec()),
        AtSetExpression => "SET EXPRESSION",
        AtGenericOptions | AtAlterColumnGenericOptions => "OPTIONS (...)",
        AtEnableTrig | AtEnableAlwaysTrig | AtEnableReplicaTrig => "ENABLE TRIGGER",
        AtDisableTrig => "DISABLE TRIGGER",
        AtEnableRule | AtEnableAlwaysRule | AtEnableReplicaRule => "ENABLE RULE",
        AtDisableRule => "DISABLE RULE",
        AtEnableRowSecurity | AtForceRowSecurity => "ROW LEVEL SECURITY",
        AtAddInherit | AtDropInherit => "INHERIT",
        AtAddOf | AtDropOf => "OF",
        AtAttachPartition => "ATTACH PARTITION",
        AtDetachPartition | AtDetachPartitionFinalize => "DETACH PARTITION",
        _ => return Err(Error::unsupported("this form of ALTER")),
    };
    Err(Error::unsupported(format!("ALTER TABLE ... {refused}")))
}

fn wrong_constraint(table: &Table, name: &str, wanted: &str) -> Error {
    let message = format!(
        "constraint \"{name}\" of relation \"{}\" is not a {wanted} constraint",
        table.name
    );
    Error::new(SqlState::WRONG_OBJECT_TYPE, message)
}
