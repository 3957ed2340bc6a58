//! What an earlier release has left in a catalog that only its user can mend, and how to.

use weir_expr::{Expr, quote_ident};
use weir_types::Error;

use crate::{Catalog, Check, NamespaceId, Object, Plan};

impl Plan {
    /// What stands for the query of a view that cannot be read. Every read gets `error`.
    pub fn failing(width: usize, error: Error) -> Plan {
        let failure = Expr::Fail(error);
        Plan::Constant { rows: vec![vec![failure.clone(); width]], width }.filter(failure)
    }

    /// The error of a [`failing`](Self::failing) plan.
    pub fn failure(&self) -> Option<&Error> {
        let Plan::Filter { predicate: Expr::Fail(error), .. } = self else { return None };
        (*self == Plan::failing(self.width(), error.clone())).then_some(error)
    }
}

impl Catalog {
    /// A sentence for each constraint and index that is marked as broken, and each view that cannot be read.
    pub fn warnings(&self) -> Vec<String> {
        self.objects().flat_map(|object| self.warnings_of(object)).collect()
    }

    fn warnings_of(&self, object: &Object) -> Vec<String> {
        let Some(schema) = self.namespaces().get(self.belonging(object).schema) else {
            return Vec::new();
        };
        let full = |name: &str| format!("{}.{}", quote_ident(&schema.name), quote_ident(name));
        let constraint = |kind: &str, name: &str| {
            let (holder, name, word) =
                (full(object.name()), quote_ident(name), kind.to_uppercase());
            format!(
                "some rows break constraint {name} of {kind} {holder}: \
                 mend them, and run ALTER {word} {holder} VALIDATE CONSTRAINT {name}"
            )
        };
        let checks = |kind, all: &[Check]| {
            Vec::from_iter(
                all.iter().filter(|it| it.is_broken).map(|it| constraint(kind, &it.name)),
            )
        };
        let mut warnings = match object {
            _ if schema.is_temporary() => Vec::new(),
            Object::Table(table) if table.is_visible() => {
                let keys = table.foreign_keys.iter().filter(|key| key.is_broken);
                keys.map(|key| constraint("table", &key.name))
                    .chain(checks("table", &table.checks))
                    .collect()
            }
            Object::Domain(domain) => checks("domain", &domain.checks),
            Object::Index(index)
                if index.clauses.is_broken
                    && let Some(table) = self.table(index.table) =>
            {
                let is_computed = index.columns.iter().any(|&it| table.columns[it].hidden);
                let fault = match (index.is_exclusive(), is_computed) {
                    (true, false) => "share a key of",
                    (true, true) => "share a key of, or cannot be computed for,",
                    (false, _) => "cannot be computed for",
                };
                let (table, index) = (full(&table.name), full(&index.name));
                vec![format!(
                    "some rows of table {table} {fault} index {index}: mend them, and run REINDEX INDEX {index}"
                )]
            }
            Object::View(view) if let Some(error) = view.query.plan.failure() => {
                vec![format!(
                    "view {} cannot be read, since {}: replace it",
                    full(&view.name),
                    error.message
                )]
            }
            _ => Vec::new(),
        };
        let database = schema.database.filter(|&id| id != NamespaceId::WEIR);
        if let Some(database) = database.and_then(|id| self.namespaces().get(id)) {
            warnings
                .iter_mut()
                .for_each(|it| *it = format!("in database {}, {it}", quote_ident(&database.name)));
        }
        warnings
    }
}
