//! The transcripts in `plans/`: each statement, and what it is bound to or refused with.
//!
//! Run with `UPDATE_GOLDENFILES=1` to rewrite them.

use std::error::Error;

use weir_sql::Statement;

use crate::database::Database;
use crate::scripts::{SCHEMA, statements};

impl goldenscript::Runner for Database {
    type Command = goldenscript::Command;

    fn run(
        &mut self,
        command: &goldenscript::Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        Ok(self.describe(&command.name).unwrap_or_else(|error| error.to_string()))
    }
}

impl Database {
    fn describe(&mut self, sql: &str) -> weir_types::Result<String> {
        let plan = match self.bind(sql)?.statement {
            Statement::Query { query, .. } => weir_sql::inline_views(&query.plan, self.catalog())?,
            Statement::Insert(insert) => insert.source,
            Statement::Update(update) => update.source,
            Statement::Delete(delete) => delete.source,
            Statement::Ddl(_) => {
                self.run(sql)?;
                let notices =
                    self.notices.iter().map(|notice| format!("NOTICE: {}\n", notice.message));
                return Ok(notices.collect());
            }
            Statement::CopyIn(copy) => return Ok(format!("{:?}", copy.format)),
            other => return Ok(format!("{other:?}")),
        };
        Ok(plan.display(self.catalog()).to_string())
    }
}

macro_rules! transcripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            let mut database = Database::default();
            statements(SCHEMA).for_each(|statement| drop(database.run(statement).unwrap()));
            goldenscript::run(&mut database, concat!("tests/sql/plans/", stringify!($name))).unwrap();
        }
    )*};
}

transcripts!(optimizer, decorrelation, keyed_views, statements_without_rows, refusals);
