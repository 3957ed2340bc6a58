//! An answer as JSON objects, and the difference between two answers.

use weir_expr::{Context, Expr, Resolver};
use weir_plan::OutputColumn;
use weir_types::datetime::Zone;
use weir_types::{Budget, HashMap, Lease, PackedRow, PackedRows, Result, Type, Value};

/// Follows each row. No JSON text has it.
const END: char = '\0';

/// Makes a row into the object that `row_to_json` would.
#[derive(PartialEq)]
pub struct Encoder {
    width: usize,
    to_json: Expr,
}

impl Encoder {
    pub fn new(columns: &[OutputColumn], zone: &Zone, has_iso_intervals: bool) -> Result<Encoder> {
        let fields = columns.iter().map(|column| (column.name[..].into(), column.ty.clone()));
        let mut resolver =
            Resolver { zone: zone.clone(), has_iso_intervals, ..Resolver::default() };
        let row = (Expr::Column(0), Type::Record(fields.collect()));
        Ok(Encoder { width: columns.len(), to_json: resolver.function("to_json", vec![row])?.0 })
    }

    pub async fn encode(&self, rows: &PackedRows, budget: &Budget) -> Result<JsonRows> {
        let (mut text, mut lease) = (String::new(), budget.lease());
        for row in rows.iter() {
            let record = [Value::Record(PackedRow::values_of(row).take(self.width).collect())];
            let object = self.to_json.eval(&record, &Context::new(&[], 0))?.to_text(&Type::Json);
            lease.grow(object.len() + 1)?;
            text.push_str(&object);
            text.push(END);
            crate::pace(8 * object.len() as u64).await;
        }
        Ok(JsonRows { text: text.into(), _lease: lease })
    }
}

/// The rows of an answer.
pub struct JsonRows {
    text: Box<str>,
    _lease: Lease,
}

impl JsonRows {
    /// The members `remove` and `add` that lead here from `old`, unless that has the same rows.
    pub fn since(&self, old: Option<&JsonRows>) -> Option<String> {
        let (remove, add) = difference(old.map_or("", |old| &old.text), &self.text);
        let is_news = old.is_none() || !remove.is_empty() || !add.is_empty();
        is_news.then(|| format!("\"remove\":[{}],\"add\":[{}]", remove.join(","), add.join(",")))
    }
}

/// The rows that only `old` has, and those that only `new` has. Equal rows are counted.
fn difference<'a>(old: &'a str, new: &'a str) -> (Vec<&'a str>, Vec<&'a str>) {
    let mut surplus = HashMap::<&str, isize>::default();
    for (rows, sign) in [(old, 1), (new, -1)] {
        rows.split_terminator(END).for_each(|row| *surplus.entry(row).or_default() += sign);
    }
    let mut only_in = |rows: &'a str, sign: isize| {
        let is_unmatched = |row: &&str| {
            let left = surplus.get_mut(*row).filter(|left| left.signum() == sign);
            left.map(|left| *left -= sign).is_some()
        };
        Vec::from_iter(rows.split_terminator(END).filter(is_unmatched))
    };
    (only_in(old, 1), only_in(new, -1))
}

#[test]
fn equal_rows_are_counted_and_order_is_not() {
    assert_eq!(difference("a\0b\0b\0c\0", "c\0b\0d\0c\0"), (vec!["a", "b"], vec!["c", "d"]));
    assert_eq!(difference("a\0b\0", "b\0a\0"), (vec![], vec![]));
}
