//! A small site with an operator of each kind, and what its materializations are when computed from nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_expr::{Aggregate, AggregateFunction, Comparison, Context, Expr, SortKey, evaluate};
use weir_plan::{
    Catalog, Column, Derivation, Edge, Edit, Group, Groups, Index, PairSide, Pairs, Part, Prefix,
    Range, RowOrder, StoredJoin, Table, Window,
};
use weir_types::{IndexId, Key, PackedRow, Row, TableId, Type, Value};

/// `(id, region, age)`
pub const AUTHORS: TableId = TableId(1);
/// `(id, author, topic, bonus)`
pub const STORIES: TableId = TableId(2);
/// `(voter, story, weight, time)`
pub const VOTES: TableId = TableId(3);
/// `(id, tag, story)`
pub const TAGGINGS: TableId = TableId(4);
/// `(id, pin, score)`. The pin is unique, but mostly NULL, and a score of zero has two spellings.
pub const BADGES: TableId = TableId(5);
/// Each table, with how many columns its primary key has, and how many it has in all.
pub const TABLES: [(TableId, usize, usize); 5] =
    [(AUTHORS, 1, 3), (STORIES, 1, 4), (VOTES, 2, 4), (TAGGINGS, 1, 3), (BADGES, 1, 3)];

/// `(story, count, sum of weights, greatest weight)`
pub const TALLIES: TableId = TableId(10);
/// `(story, author, topic, bonus, _, region, _, count, score)`
pub const RANKING: TableId = TableId(13);
/// `(author, sum of counts, least count)`
pub const KARMA: TableId = TableId(14);
/// `(story, count)`, of the votes of authors whose age is over 2.
pub const SENIORS: TableId = TableId(32);

/// Some expressions fail for this value.
pub const POISON: i64 = 99;

fn columns(numbers: &[usize]) -> Vec<Expr> {
    numbers.iter().copied().map(Expr::Column).collect()
}

/// A column that is not to be [`POISON`]. In the model it gives something that no operator could guess.
fn risky(column: usize, fails: bool) -> Expr {
    let otherwise = if fails { Expr::Fail(weir_plan::unfit()) } else { Expr::literal(-7_i64) };
    Expr::when(Expr::Column(column).equals(Expr::literal(POISON)), otherwise, Expr::Column(column))
}

fn groups(source: u32, key: &[usize], aggregates: Vec<Aggregate>) -> Groups {
    Groups { source: TableId(source), filter: None, window: None, key: columns(key), aggregates }
}

fn root(table: u32, kept: &[usize]) -> Part {
    let (table, key) = (TableId(table), Vec::new());
    Part { table, key, null_safe: false, filter: None, columns: columns(kept) }
}

fn partner(table: u32, key: &[usize], kept: &[usize]) -> Part {
    let columns = [vec![Expr::TRUE], columns(kept)].concat();
    Part { key: key.to_vec(), columns, ..root(table, &[]) }
}

fn window(column: usize) -> Option<Window> {
    let ago = |comparison, hours: i64| {
        let time = |hour: i64| {
            Expr::Now.equals(Expr::Literal(Value::Timestamp(hour * weir_log::Step::WINDOW_TICK)))
        };
        let branches = (0..8).map(|hour| (time(hour), Expr::literal(hour - hours))).collect();
        Edge { comparison, value: Expr::Case { branches, otherwise: Box::new(Expr::NULL) } }
    };
    let edges = vec![ago(Comparison::Gt, 4), ago(Comparison::Ge, 3), ago(Comparison::Le, 0)];
    Some(Window { column, edges })
}

/// The materializations, from number 10 on.
fn derivations(fails: bool) -> Vec<Derivation> {
    use AggregateFunction::{Max, Min, Sum};
    let of = |function, column| Aggregate::new(function, columns(&[column]));
    let sum = |value| Aggregate::new(Sum(Type::Int8), vec![value]);
    let count = Aggregate::count_rows;
    let above = |value: Expr, least: i64| Some(value.compare(Comparison::Gt, Expr::literal(least)));
    let join = |parts, computed| Derivation::Join(StoredJoin { parts, computed });
    let everyone = vec![Expr::literal(0_i64)];
    let score = Expr::Column(7).plus(risky(3, fails));
    let old = Part { filter: above(Expr::Column(2), 0), ..partner(1, &[1], &[1]) };
    let next = Expr::Column(2).plus(Expr::literal(1_i64));
    let of_story = |key| partner(2, &[key], &[1, 2]);
    vec![
        Derivation::Groups(groups(3, &[1], vec![count(), sum(risky(2, fails)), of(Max, 2)])),
        // A count of distinct weights.
        Derivation::Groups(groups(3, &[1, 2], Vec::new())),
        Derivation::Groups(groups(11, &[0], vec![count()])),
        join(vec![root(2, &[0, 1, 2, 3]), old, partner(10, &[0], &[1])], vec![score]),
        Derivation::Groups(groups(13, &[1], vec![sum(Expr::Column(7)), of(Min, 7)])),
        // A chain, whose last part has many referrers, and a partner of which only the presence counts.
        join(
            vec![root(4, &[0, 1, 2]), of_story(2), partner(1, &[4], &[1]), partner(12, &[2], &[])],
            Vec::new(),
        ),
        Derivation::Groups(Groups { window: window(3), ..groups(3, &[1], vec![count()]) }),
        join(vec![root(16, &[0, 1]), of_story(0)], Vec::new()),
        Derivation::Groups(groups(15, &[7, 1], vec![count()])),
        Derivation::Groups(groups(18, &[0], vec![sum(Expr::Column(2)), of(Max, 2)])),
        join(
            vec![
                root(1, &[0, 1]),
                Part { null_safe: true, ..partner(19, &[1], &[1]) },
                partner(14, &[0], &[1, 2]),
            ],
            Vec::new(),
        ),
        Derivation::Groups(Groups {
            filter: above(risky(3, fails), 1),
            key: everyone.clone(),
            ..groups(2, &[], vec![count()])
        }),
        join(vec![Part { filter: above(risky(3, fails), 0), ..root(2, &[0, 2]) }], Vec::new()),
        // A table joined to itself, and a window over a join.
        join(vec![root(2, &[0, 2]), of_story(1), partner(2, &[4], &[3])], Vec::new()),
        Derivation::Groups(Groups { window: window(6), ..groups(23, &[3], vec![count()]) }),
        Derivation::Groups(groups(2, &[2, 1], vec![count(), of(Min, 3)])),
        join(vec![root(25, &[0, 1, 2]), partner(1, &[1], &[2])], Vec::new()),
        // No index leads from a partner that is found by an expression, by a constant, or by a missing partner's NULL.
        join(
            vec![
                Part { columns: vec![Expr::Column(0), next, Expr::literal(0_i64)], ..root(4, &[]) },
                of_story(1),
                partner(21, &[2], &[1]),
                partner(1, &[4], &[1]),
                Part { null_safe: true, ..partner(19, &[9], &[1]) },
            ],
            Vec::new(),
        ),
        // Windows over a `max`, and over one that has come through a join.
        Derivation::Groups(Groups { window: window(3), ..groups(10, &[1], vec![count()]) }),
        join(
            vec![root(4, &[0, 1, 2]), partner(10, &[2], &[3])],
            vec![Expr::Coalesce(columns(&[4, 1]))],
        ),
        Derivation::Groups(Groups { window: window(5), ..groups(29, &[1], vec![count()]) }),
        // Groups that see only a test of a partner.
        join(vec![root(3, &[0, 1]), partner(1, &[0], &[2])], Vec::new()),
        Derivation::Groups(Groups {
            filter: above(risky(3, fails), 2),
            ..groups(31, &[1], vec![count()])
        }),
        // Extremes that no index has in order, and those that one has.
        Derivation::Groups(groups(5, &[1], vec![of(Min, 2), of(Max, 2)])),
        Derivation::Groups(Groups {
            key: everyone,
            ..groups(5, &[], vec![of(Min, 2), of(Max, 2)])
        }),
    ]
}

/// Many-to-many joins, and what is made of them, from number `first` on.
fn of_pairs(first: u32, fails: bool) -> Vec<Derivation> {
    let side = |table, key_columns, columns: &[usize], on: &[usize]| PairSide {
        table,
        filter: None,
        columns: columns.to_vec(),
        key_columns,
        on: on.to_vec(),
    };
    let (tagged, voted) =
        (side(TAGGINGS, 1, &[0, 2, 1], &[1]), side(VOTES, 2, &[0, 1, 2], &[1, 2]));
    let filter = Some(risky(3, fails).compare(Comparison::Gt, Expr::literal(0_i64)));
    let recent = |column, key| {
        let groups = groups(first, &[key], vec![Aggregate::count_rows()]);
        Derivation::Groups(Groups { window: window(column), ..groups })
    };
    let join_of = |parts| Derivation::Join(StoredJoin { parts, computed: Vec::new() });
    let total = |column| {
        vec![
            Aggregate::new(AggregateFunction::Sum(Type::Int8), columns(&[column])),
            Aggregate::count_rows(),
        ]
    };
    vec![
        Derivation::Pairs(Pairs { sides: [tagged.clone(), tagged.clone()] }),
        Derivation::Groups(groups(first, &[3, 5], vec![Aggregate::count_rows()])),
        Derivation::Pairs(Pairs {
            sides: [PairSide { filter, ..voted }, PairSide { on: vec![1, 2], ..tagged }],
        }),
        Derivation::Join(StoredJoin {
            parts: vec![root(first + 2, &[0, 1, 2, 5]), partner(2, &[1], &[1])],
            computed: Vec::new(),
        }),
        // A window over each side.
        recent(3, 5),
        recent(5, 3),
        // A sum that is only added up, as a partner, and a count as a root.
        Derivation::Groups(groups(3, &[1], total(0))),
        join_of(vec![root(2, &[0, 2]), partner(first + 6, &[0], &[1])]),
        Derivation::Groups(Groups {
            filter: Some(Expr::Column(2)),
            ..groups(first + 7, &[1], total(3))
        }),
        join_of(vec![root(first + 6, &[0, 2]), partner(2, &[0], &[2])]),
        Derivation::Groups(groups(first + 9, &[3], total(1))),
    ]
}

/// The tables and the materializations, each with an index that starts with each column. Most of those of
/// the tables are narrow.
pub fn catalog(fails: bool) -> Arc<Catalog> {
    let mut all = Vec::from_iter(TABLES.map(|(id, primary, width)| (id, primary, width, None)));
    let mut derivations = derivations(fails);
    derivations.extend(of_pairs(10 + derivations.len() as u32, fails));
    for (id, derivation) in (10..).map(TableId).zip(derivations) {
        let (primary, width) = match &derivation {
            Derivation::Groups(it) => (it.key.len(), it.key.len() + it.aggregates.len()),
            Derivation::Pairs(it) => (it.key_columns(), it.layout().count()),
            Derivation::Join(it) => {
                let root = all.iter().find(|known| known.0 == it.parts[0].table).unwrap();
                (root.1, it.start_of(it.parts.len()) + it.computed.len())
            }
        };
        all.push((id, primary, width, Some(Arc::new(derivation))));
    }
    let (mut catalog, mut edits) = (Catalog::default(), Vec::<Edit>::new());
    for (id, primary, width, derivation) in all {
        let index = |nth: usize, columns| Index::new(IndexId(100 * id.0 + nth as u32), id, columns);
        let has_state = derivation.as_ref().is_some_and(|it| it.as_groups().is_some());
        let mut columns = vec![Column::new("", Type::Unknown); width + usize::from(has_state)];
        if id == VOTES {
            // Only groups of such columns have stand-ins.
            columns[..primary].fill(Column { not_null: true, ..Column::new("", Type::Int8) });
        }
        let is_table = derivation.is_none();
        let table = Table::new(id, format!("t{id}"), columns, index(0, Vec::new()).id);
        edits.extend([
            Table { derivation, ..table }.into(),
            index(0, (0..primary).collect()).into(),
        ]);
        for column in 0..width {
            let next = (column + 1 + width / 2) % width;
            let columns = if next == column { vec![column] } else { vec![column, next] };
            let reordered = Vec::from_iter(columns.get(1).map(|&it| SortKey::descending(it)));
            let held = (is_table && id != VOTES).then(Default::default);
            edits.push(Index { reordered, held, ready: true, ..index(1 + column, columns) }.into());
        }
    }
    let pins = Index::new(IndexId(100 * BADGES.0 + 50), BADGES, vec![1]);
    edits.push(Index { unique: true, ..pins }.into());
    catalog.apply(&edits);
    Arc::new(catalog)
}

/// The rows of every table, by primary key.
#[derive(Clone, Default)]
pub struct Database {
    pub tables: BTreeMap<TableId, BTreeMap<Key, Row>>,
    pub window_time: i64,
}

impl Database {
    /// Computes each materialization of `catalog` from its sources.
    pub fn recompute(&mut self, catalog: &Catalog) {
        TABLES.iter().for_each(|(table, ..)| _ = self.tables.entry(*table).or_default());
        for table in catalog.stored_tables() {
            let rows = match table.derivation.as_deref().unwrap() {
                Derivation::Groups(groups) => self.groups(groups),
                Derivation::Pairs(pairs) => self.pairs(pairs),
                Derivation::Join(join) => {
                    let roots = self.tables[&join.parts[0].table].keys();
                    roots.filter_map(|key| Some((key.clone(), self.joined(join, key)?))).collect()
                }
            };
            self.tables.insert(table.id, rows);
        }
    }

    fn groups(&self, groups: &Groups) -> BTreeMap<Key, Row> {
        let (context, test, mut all) =
            (Context::at(self.window_time), groups.test(), BTreeMap::new());
        for row in self.tables[&groups.source].values() {
            if test.as_ref().is_none_or(|test| test.holds(row, &context).unwrap()) {
                let key = evaluate(&groups.key, row, &context).unwrap();
                let group = all.entry(Key::of(key.iter()));
                let group = group.or_insert_with(|| Group::new(key.clone(), &groups.aggregates));
                group.update_spelled(&key, &groups.aggregates, row, 1).unwrap();
            }
        }
        all.into_iter().map(|(key, group)| (key, groups.row_of_selected(group).unwrap())).collect()
    }

    fn pairs(&self, pairs: &Pairs) -> BTreeMap<Key, Row> {
        let [lefts, rights] = pairs.sides.each_ref().map(|side| {
            let passes = |row: &&Row| {
                side.filter.iter().all(|it| it.holds(row, &Context::default()).unwrap())
            };
            let kept = self.tables[&side.table]
                .values()
                .filter(passes)
                .map(|row| Row::from_iter(side.columns.iter().map(|&it| row[it].clone())));
            Vec::from_iter(kept.map(|row| (row.key(&side.on), row)))
        });
        let rows = lefts.iter().filter(|(on, _)| !on.has_null()).flat_map(|(on, left)| {
            rights.iter().filter(move |it| it.0 == *on).map(|(_, right)| pairs.row([left, right]))
        });
        rows.map(|row| (Key::of(&row[..pairs.key_columns()]), row)).collect()
    }

    fn joined(&self, join: &StoredJoin, root: &Key) -> Option<Row> {
        let (context, mut row) = (Context::default(), Vec::new());
        for (nth, part) in join.parts.iter().enumerate() {
            let key =
                if nth == 0 { root.clone() } else { Key::of(part.key.iter().map(|&it| &row[it])) };
            let found = self.tables[&part.table].get(&key).filter(|found| {
                (nth == 0 || part.null_safe || !key.has_null())
                    && part.filter.as_ref().is_none_or(|it| it.holds(found, &context).unwrap())
            });
            match found {
                Some(found) => {
                    row.extend_from_slice(&evaluate(&part.columns, found, &context).unwrap())
                }
                None if nth == 0 => return None,
                None => row.resize(row.len() + part.columns.len(), Value::Null),
            }
        }
        row.extend_from_slice(&evaluate(&join.computed, &row, &context).unwrap());
        Some(row.into())
    }

    /// The first rows of `range`.
    pub fn read(&self, range: &Range, catalog: &Catalog) -> Prefix {
        let index = catalog.index(range.index).unwrap();
        let (order, (start, end)) = (RowOrder::of(index, catalog), range.span());
        let rows = self.tables[&index.table].values().map(|row| {
            let held = |(column, value): (usize, &Value)| {
                if catalog.holds(index, column) { value.clone() } else { Value::Null }
            };
            PackedRow::pack(&Vec::from_iter(row.iter().enumerate().map(held)))
        });
        let mut rows = Vec::from_iter(rows.map(|row| (order.key(row.as_bytes()), row)));
        rows.retain(|(key, _)| (&start..&end).contains(&key));
        rows.sort_by(|a, b| if range.reverse { b.cmp(a) } else { a.cmp(b) });
        let is_complete = rows.len() <= range.rows;
        Prefix {
            rows: rows.iter().take(range.rows).map(|(_, row)| row.as_bytes()).collect(),
            is_complete,
        }
    }
}
