//! Schemas for the unit tests of this crate and of those above it.

use weir_sql::ddl::Ddl;
use weir_sql::{Environment, Statement};

pub struct NoSettings;

impl Environment for NoSettings {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }
}

pub fn statements(script: &str) -> Vec<Ddl> {
    let bind = |parsed| match weir_sql::bind(parsed, &Default::default(), &[], &NoSettings) {
        Ok(weir_sql::Bound { statement: Statement::Ddl(ddl), .. }) => ddl,
        other => panic!("{other:?}"),
    };
    weir_sql::parse(script).unwrap().iter().map(bind).collect()
}
