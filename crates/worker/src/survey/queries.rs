//! The rows of `weir_queries`: each shape of statement, added up over the workers that answer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_plan::{Catalog, NamespaceId};
use weir_txn::Gateway;
use weir_txn::queries::Costs;
use weir_types::{Row, Value, blocking};

use super::suggestion::suggest;
use super::tables::round;
use super::tree::{self, Question};

/// The most shapes that are passed up the tree.
pub(super) const MAX_SHAPES: usize = 2000;
/// Each worker looks for a suggestion for so many of its costliest.
const MAX_SUGGESTIONS: usize = 20;

type Shapes = BTreeMap<(NamespaceId, String), (Costs, Option<String>)>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ListQueries;

impl Question for ListQueries {
    const METHOD: &'static str = "worker.queries";
    type Answer = Shapes;

    async fn answer(self, worker: &Gateway) -> Shapes {
        let (head, mut shapes) = (worker.stream().head(), Shapes::new());
        let mut examples = 0;
        for ((_, (database, shape)), mut costs, example) in worker.queries().all() {
            costs.reader.take_if(|id| head.state.catalog.reader(*id).is_none());
            examples += usize::from(example.is_some());
            let suggestion = match example.filter(|_| examples <= MAX_SUGGESTIONS) {
                Some(example) => {
                    weir_txn::pace(weir_types::fuel::SLICE).await;
                    blocking::if_long(|| suggest(&example, &costs, &head)).await
                }
                None => None,
            };
            add(&mut shapes, ((database, shape.to_string()), (costs, suggestion)));
        }
        shapes
    }

    fn merge(shapes: &mut Shapes, other: Shapes) {
        other.into_iter().for_each(|shape| add(shapes, shape));
        if shapes.len() > MAX_SHAPES {
            *shapes = costliest_first(std::mem::take(shapes)).take(MAX_SHAPES).collect();
        }
    }
}

fn add(shapes: &mut Shapes, (shape, (costs, suggestion)): <Shapes as IntoIterator>::Item) {
    let known = shapes.entry(shape).or_default();
    known.0.add(&costs);
    known.1 = known.1.take().or(suggestion);
}

fn costliest_first(shapes: Shapes) -> impl Iterator<Item = <Shapes as IntoIterator>::Item> {
    let mut all = Vec::from_iter(shapes);
    all.sort_by_key(|(_, (costs, _))| Reverse((costs.times.time, costs.times.calls)));
    all.into_iter()
}

pub(crate) async fn queries(worker: &Gateway, catalog: &Catalog) -> Vec<Row> {
    let shapes = costliest_first(tree::gather(worker, ListQueries).await);
    let rows = shapes.map(|((database, shape), (costs, suggestion))| {
        let view = costs.reader.and_then(|reader| catalog.reader(reader));
        Row::from([
            catalog.namespaces().get(database).map(|it| it.name.clone()).into(),
            shape.into(),
            Value::Int(costs.times.calls as i64),
            round(costs.times.time.as_secs_f64() * 1e3),
            round(costs.times.percentile(99).unwrap_or_default().as_secs_f64() * 1e3),
            round((1.0 - costs.misses as f64 / costs.times.calls as f64).max(0.0)),
            view.map(|(view, _)| view.name.clone()).into(),
            suggestion.into(),
        ])
    });
    rows.collect()
}
