//! Computes a plan from scratch, in the most obvious way, with nothing of the planner's.
//!
//! A row for which a test fails is left out, and so is an aggregate's argument that fails.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use weir_expr::{Aggregate, AggregateFunction, Context, Expr, SortKey, compare_rows};
use weir_plan::{Catalog, Frame, JoinKey, JoinKind, Numbering, Over, Plan, Top, WindowCall};
use weir_types::{Row, TableId, Type, Value};

/// An operator with more rows than this would take too long.
const MAX_ROWS: usize = 400;

pub struct Data<'a> {
    pub catalog: &'a Catalog,
    pub rows: BTreeMap<TableId, Vec<Row>>,
    pub time: i64,
}

/// The rows of `plan`, unless they are too many.
pub fn evaluate(plan: &Plan, data: &Data) -> Option<Vec<Row>> {
    let context = Context::at(data.time);
    let compute = |exprs: &[Expr], row: &[Value]| -> Row {
        exprs.iter().map(|expr| expr.eval(row, &context).unwrap()).collect()
    };
    let holds = |test: &Expr, row: &[Value]| test.eval(row, &context) == Ok(Value::Bool(true));
    let inputs = plan.children().into_iter().map(|input| evaluate(input, data));
    let mut inputs = inputs.collect::<Option<Vec<_>>>()?.into_iter();
    let rows = inputs.next().unwrap_or_default();
    let rows: Vec<Row> = match plan {
        Plan::View { id, width } => {
            let rows = evaluate(&data.catalog.view(*id).unwrap().query.plan, data)?;
            rows.iter().map(|row| row[..*width].into()).collect()
        }
        Plan::Window { over, .. } => {
            let partitions = divide(rows, &over.partition).into_values();
            partitions.flat_map(|rows| with_calls(over, rows, &context)).collect()
        }
        Plan::Recursive { .. } | Plan::WorkingTable { .. } | Plan::WithSubplans { .. } => {
            unreachable!("these are compared with PostgreSQL instead")
        }
        Plan::Table { id, .. } => data.rows[id].clone(),
        Plan::Constant { rows, .. } => rows.iter().map(|row| compute(row, &[])).collect(),
        Plan::Filter { predicate, .. } => {
            rows.into_iter().filter(|r| holds(predicate, r)).collect()
        }
        Plan::Project { exprs, .. } => rows.iter().map(|row| compute(exprs, row)).collect(),
        Plan::Union(_) => rows.into_iter().chain(inputs.flatten()).collect(),
        Plan::FlatMap { function, .. } => {
            let expand = |row: Row| {
                function.rows(&row, &context).unwrap().map(move |more| concat(&row, &more))
            };
            rows.into_iter().flat_map(expand).collect()
        }
        Plan::Join { kind, right, on, residual, .. } => {
            let right_rows = inputs.next().unwrap();
            let join = |left: Row| {
                let partners =
                    right_rows.iter().filter(|r| on.iter().all(|key| agree(key, &left, r)));
                let mut pairs: Vec<_> = partners.map(|right| concat(&left, right)).collect();
                pairs.retain(|pair| residual.iter().all(|test| holds(test, pair)));
                match (kind, pairs.is_empty()) {
                    (JoinKind::Left, true) => {
                        vec![concat(&left, &vec![Value::Null; right.width()])]
                    }
                    (JoinKind::Inner | JoinKind::Left, _) => pairs,
                    (JoinKind::Semi, false) | (JoinKind::Anti, true) => vec![left],
                    _ => Vec::new(),
                }
            };
            rows.into_iter().flat_map(join).collect()
        }
        Plan::Aggregate { group, aggregates, .. } => {
            let mut groups = divide(rows, group);
            if group.is_empty() {
                groups.entry(Vec::new()).or_default();
            }
            let finish = |(columns, rows): (Vec<Value>, Vec<Row>)| {
                columns
                    .into_iter()
                    .chain(aggregates.iter().map(|a| aggregate(a, &rows, &context)))
                    .collect()
            };
            groups.into_iter().map(finish).collect()
        }
        Plan::TopK { top, .. } => {
            divide(rows, &top.partition).into_values().flat_map(|rows| first(top, rows)).collect()
        }
    };
    (rows.len() <= MAX_ROWS).then_some(rows)
}

pub fn sort(rows: &mut [Row], order: &[SortKey]) {
    rows.sort();
    rows.sort_by(|a, b| compare_rows(order, a, b));
}

/// The rows of one partition, with the kinds of call that the planner may compute in another way.
fn with_calls(over: &Over, mut rows: Vec<Row>, context: &Context) -> Vec<Row> {
    sort(&mut rows, &over.order);
    let eval = |expr: &Expr, row: &Row| expr.eval(row, context).unwrap();
    let value = |call: &WindowCall, at: usize| match call {
        WindowCall::Aggregate(of, frame) if *frame == Frame::WHOLE => aggregate(of, &rows, context),
        WindowCall::Nth { value, is_backward: false, .. } => eval(value, &rows[0]),
        WindowCall::Neighbour { value, distance, is_backward, default } => {
            let distance = eval(distance, &rows[at]).as_int().unwrap() as isize;
            let place = at.wrapping_add_signed(if *is_backward { -distance } else { distance });
            rows.get(place).map_or_else(|| eval(default, &rows[at]), |row| eval(value, row))
        }
        _ => unreachable!("frames are compared with PostgreSQL instead"),
    };
    let values = |at| Vec::from_iter(over.calls.iter().map(|call| value(call, at)));
    rows.iter().enumerate().map(|(at, row)| concat(row, &values(at))).collect()
}

fn concat(left: &[Value], right: &[Value]) -> Row {
    [left, right].concat().into()
}

fn agree(key: &JoinKey, left: &Row, right: &Row) -> bool {
    match (&left[key.left], &right[key.right]) {
        (Value::Null, Value::Null) => key.null_safe,
        (a, b) => a == b,
    }
}

fn divide(rows: Vec<Row>, by: &[usize]) -> BTreeMap<Vec<Value>, Vec<Row>> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        parts.entry(by.iter().map(|&column| row[column].clone()).collect()).or_default().push(row);
    }
    parts
}

fn aggregate(aggregate: &Aggregate, rows: &[Row], context: &Context) -> Value {
    let value = |expr: &Expr, row: &Row| expr.eval(row, context).unwrap_or(Value::Null);
    let counted =
        rows.iter().filter(|row| aggregate.filter.iter().all(|f| value(f, row).is_true()));
    let argument = |row| aggregate.args.first().map_or(Some(0), |arg| value(arg, row).as_int());
    let mut values: Vec<i64> = counted.filter_map(argument).collect();
    values.sort_unstable();
    if aggregate.distinct {
        values.dedup();
    }
    match aggregate.function {
        AggregateFunction::Count => Value::Int(values.len() as i64),
        AggregateFunction::Sum(Type::Int8) => values.into_iter().reduce(|a, b| a + b).into(),
        AggregateFunction::Min => values.first().copied().into(),
        AggregateFunction::Max => values.last().copied().into(),
        // Arithmetic on numerics is not the planner's business, so that is borrowed.
        _ => {
            let mut mean = aggregate.accumulator();
            rows.iter().for_each(|row| mean.update(aggregate, row, 1, context).unwrap());
            mean.finish(aggregate).unwrap()
        }
    }
}

fn first(top: &Top, mut rows: Vec<Row>) -> Vec<Row> {
    sort(&mut rows, &top.order);
    let count = |expr: &Option<Expr>| Some(expr.as_ref()?.as_literal()?.as_int()? as usize);
    let offset = count(&top.offset).unwrap_or(0);
    let end = count(&top.limit).map_or(rows.len(), |limit| rows.len().min(offset + limit));
    let compare = |a: usize, b: usize| compare_rows(&top.order, &rows[a], &rows[b]);
    let is_tied = |at| top.with_ties && end > offset && compare(at, end - 1) == Ordering::Equal;
    let numbered = |at: usize| {
        let earlier = (0..at).filter(|&other| match top.numbering {
            Some(Numbering::Rank) => compare(other, at).is_lt(),
            Some(Numbering::DenseRank) => compare(other, other + 1).is_lt(),
            _ => true,
        });
        let number = top.numbering.map(|_| Value::Int(earlier.count() as i64 + 1));
        concat(&rows[at], number.as_slice())
    };
    (offset..rows.len()).filter(|&at| at < end || is_tied(at)).map(numbered).collect()
}
