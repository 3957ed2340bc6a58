//! Plans as text: one operator to a line, its inputs indented below it.

use std::fmt::{self, Display, Formatter};

use weir_expr::SortKey;

use crate::{
    Catalog, Frame, FrameDistance, FrameEdge, JoinKey, Numbering, Over, Plan, Top, WindowCall,
};

impl Plan {
    /// The plan as text, with the names that `catalog` gives to tables and views.
    pub fn display<'a>(&'a self, catalog: &'a Catalog) -> impl Display + 'a {
        fmt::from_fn(move |f| write_tree(f, self, catalog, 0))
    }
}

impl Display for Plan {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write_tree(f, self, &Catalog::default(), 0)
    }
}

fn write_tree(f: &mut Formatter<'_>, plan: &Plan, catalog: &Catalog, depth: usize) -> fmt::Result {
    write!(f, "{:1$}", "", 2 * depth)?;
    write_operator(f, plan, catalog)?;
    writeln!(f)?;
    plan.children().into_iter().try_for_each(|input| write_tree(f, input, catalog, depth + 1))
}

fn write_operator(f: &mut Formatter<'_>, plan: &Plan, catalog: &Catalog) -> fmt::Result {
    match plan {
        Plan::Table { id, .. } => match catalog.table(*id) {
            Some(table) => write!(f, "Table {}", table.name),
            None => write!(f, "Table {}", id.0),
        },
        Plan::View { id, .. } => match catalog.view(*id) {
            Some(view) => write!(f, "View {}", view.name),
            None => write!(f, "View {}", id.0),
        },
        Plan::Constant { rows, .. } if rows.is_empty() => write!(f, "Nothing"),
        Plan::Constant { rows, .. } => {
            write!(f, "Constant {}", list(rows.iter().map(|row| format!("({})", list(row)))))
        }
        Plan::Filter { predicate, .. } => write!(f, "Filter {predicate}"),
        Plan::Project { exprs, .. } => write!(f, "Project ({})", list(exprs)),
        Plan::Join { kind, on, residual, .. } => {
            write!(f, "{kind:?} Join")?;
            clause(f, "on", on)?;
            clause(f, "where", residual)
        }
        Plan::Aggregate { group, aggregates, .. } => {
            write!(f, "Aggregate ({})", list(aggregates))?;
            clause(f, "by", group.iter().map(|column| format!("#{column}")))
        }
        Plan::TopK { top, .. } => write!(f, "TopK{top}"),
        Plan::Window { over, .. } => write!(f, "Window{over}"),
        Plan::Recursive { recursion, .. } => {
            write!(f, "Recursive")?;
            clause(f, "without", recursion.is_distinct.then_some("repeats"))?;
            clause(f, "per", recursion.partition.iter().map(|column| format!("#{column}")))
        }
        Plan::WorkingTable { .. } => write!(f, "WorkingTable"),
        Plan::WithSubplans { .. } => write!(f, "WithSubplans"),
        Plan::Union(_) => write!(f, "Union"),
        Plan::FlatMap { function, .. } => {
            write!(f, "FlatMap {}({})", function.kind.name(), list(&function.args))?;
            clause(f, "with", function.ordinality.then_some("ordinality"))
        }
    }
}

impl Display for JoinKey {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let operator = if self.null_safe { "is" } else { "=" };
        write!(f, "left#{} {operator} right#{}", self.left, self.right)
    }
}

impl Display for Top {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        clause(f, "per", self.partition.iter().map(|column| format!("#{column}")))?;
        clause(f, "order", self.order.iter().map(sort_key))?;
        clause(f, "offset", &self.offset)?;
        clause(f, "limit", &self.limit)?;
        clause(f, "with", self.with_ties.then_some("ties"))?;
        let numbering = self.numbering.map(|numbering| match numbering {
            Numbering::RowNumber => "row_number",
            Numbering::Rank => "rank",
            Numbering::DenseRank => "dense_rank",
        });
        clause(f, "adding", numbering)
    }
}

impl Display for Over {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, " ({})", list(&self.calls))?;
        clause(f, "per", self.partition.iter().map(|column| format!("#{column}")))?;
        clause(f, "order", self.order.iter().map(sort_key))
    }
}

impl Display for WindowCall {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Aggregate(aggregate, frame) => write!(f, "{aggregate}{frame}"),
            Self::Nth { value, is_backward: true, frame, .. } => {
                write!(f, "last_value({value}){frame}")
            }
            Self::Nth { value, nth, frame, .. } => write!(f, "nth_value({value}, {nth}){frame}"),
            Self::Neighbour { value, distance, is_backward, default } => {
                let name = if *is_backward { "lag" } else { "lead" };
                write!(f, "{name}({value}, {distance}, {default})")
            }
            Self::Ntile(parts) => write!(f, "ntile({parts})"),
            Self::PercentRank => write!(f, "percent_rank()"),
            Self::CumeDist => write!(f, "cume_dist()"),
        }
    }
}

impl Display for Frame {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        clause(f, "from", frame_edge(&self.start))?;
        clause(f, "to", frame_edge(&self.end))?;
        let excluded =
            [self.excludes_self.then_some("this row"), self.excludes_ties.then_some("ties")];
        clause(f, "without", excluded.into_iter().flatten())
    }
}

fn frame_edge(edge: &FrameEdge) -> Option<String> {
    let offset = match edge {
        FrameEdge::Unbounded => return None,
        FrameEdge::Row => return Some("this row".into()),
        FrameEdge::Peers => return Some("its peers".into()),
        FrameEdge::Offset(offset) => offset,
    };
    let side = if offset.is_preceding { "before" } else { "after" };
    Some(match &offset.distance {
        FrameDistance::Rows(count) => format!("{count} rows {side}"),
        FrameDistance::Groups(count) => format!("{count} groups {side}"),
        FrameDistance::Range { edge, .. } => edge.to_string(),
    })
}

fn sort_key(key: &SortKey) -> String {
    let direction = if key.descending { " desc" } else { "" };
    let nulls = match (key.descending, key.nulls_first) {
        (false, true) => " nulls first",
        (true, false) => " nulls last",
        _ => "",
    };
    format!("#{}{direction}{nulls}", key.column)
}

fn list(items: impl IntoIterator<Item: Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// Writes a keyword and its items, or nothing if there are none.
fn clause(
    f: &mut Formatter<'_>,
    keyword: &str,
    items: impl IntoIterator<Item: Display>,
) -> fmt::Result {
    let items = list(items);
    if items.is_empty() { Ok(()) } else { write!(f, " {keyword} {items}") }
}
