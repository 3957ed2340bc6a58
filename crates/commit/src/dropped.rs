//! Indexes that were dropped while open transactions may have read through them.
//!
//! A migration must not fail those transactions. So changes go on writing tokens for such an index for as
//! long as its drop is remembered. Nothing changes a stored table that is gone, so its tokens are written by the
//! changes that would have changed it: a vote for story 7 writes the token of that story's count.

use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Catalog, Derivation, Index};
use weir_types::TableId;

pub struct Dropped {
    pub index: Arc<Index>,
    /// The tables whose changes can alter its rows, perhaps with repeats.
    pub sources: Vec<Source>,
}

/// A change to `table` alters only the index's rows that start with the values which it has in `columns`, before or after.
pub struct Source {
    pub table: TableId,
    pub columns: Vec<usize>,
}

impl Dropped {
    /// An index whose table goes on.
    pub fn alone(index: &Arc<Index>) -> Arc<Dropped> {
        let sources = vec![Source { table: index.table, columns: index.columns.clone() }];
        Arc::new(Dropped { index: index.clone(), sources })
    }

    /// An index that goes with its stored table, which was last in `catalog`.
    pub fn with_table(index: &Arc<Index>, catalog: &Catalog) -> Arc<Dropped> {
        // One that was stale has missed changes, and so have its tokens.
        let columns =
            if catalog.is_exact(index.table) { index.columns.clone() } else { Vec::new() };
        let sources = Source { table: index.table, columns }.traced(catalog);
        Arc::new(Dropped { index: index.clone(), sources })
    }
}

impl Source {
    /// The same in terms of the tables of SQL.
    fn traced(self, catalog: &Catalog) -> Vec<Source> {
        let copied = |table, exprs: &[Expr]| {
            let columns = self.columns.iter().map_while(|&column| exprs.get(column)?.as_column());
            Source { table, columns: columns.collect() }
        };
        let table = |id| catalog.table(id).expect("a stored table has its sources");
        let sources = match table(self.table).derivation.as_deref() {
            None => return vec![self],
            Some(Derivation::Groups(groups)) => vec![copied(groups.source, &groups.key)],
            Some(Derivation::Join(join)) => {
                let (root, partners) = join.parts.split_first().expect("a join has a root");
                let partners = partners.iter().map(|partner| {
                    let primary = &catalog.primary_key(table(partner.table)).columns;
                    let held = |column| partner.key.iter().position(|other| other == column);
                    let columns = self.columns.iter().map_while(held).map(|at| primary[at]);
                    Source { table: partner.table, columns: columns.collect() }
                });
                partners.chain([copied(root.table, &root.columns)]).collect()
            }
        };
        sources.into_iter().flat_map(|source| source.traced(catalog)).collect()
    }
}
