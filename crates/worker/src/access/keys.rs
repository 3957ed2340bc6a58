//! The keys that a query's conditions allow.
//!
//! Each key comes out once however often it is listed, and none has a NULL, which equals nothing.
//! The binder casts both sides of `=` to one type, so equal values have equal keys.

use smallvec::{SmallVec, smallvec};
use weir_expr::{Context, Expr};
use weir_types::{Key, Result, Value, fuel};

/// The most keys that one statement reads from a view. Beyond this, a scan serves better.
const MAX_KEYS: usize = 1 << 16;

/// Distinct keys. Nearly always there is one.
pub(crate) type KeyList = SmallVec<[Key; 1]>;

/// A union of products: each alternative offers some values for each column of the key.
pub(crate) struct Keys(Vec<Vec<Vec<Offer>>>);

/// Values that a column may have.
enum Offer {
    One(Expr),
    Array(Expr),
}

impl Keys {
    /// The keys over `columns` that `conditions` allow, and the conditions left to be checked.
    pub(super) fn find(columns: &[usize], conditions: &[&Expr]) -> Option<(Keys, Vec<Expr>)> {
        let owned = |conditions: &[&Expr]| conditions.iter().copied().cloned().collect();
        if let Some((product, others)) = product(columns, conditions.to_vec()) {
            return Some((Keys(vec![product]), owned(&others)));
        }
        // This is what `(a, b) IN ((1, 2), (3, 4))` becomes.
        let union = conditions.iter().find_map(|condition| {
            let Expr::Or(branches) = condition else { return None };
            let with_others = |branch| [Expr::conjuncts(branch), conditions.to_vec()].concat();
            branches.iter().map(|branch| Some(product(columns, with_others(branch))?.0)).collect()
        })?;
        Some((Keys(union), owned(conditions)))
    }

    /// The keys for these parameters, unless they are too many, too long or too costly.
    #[inline]
    pub(crate) fn list(&self, context: &Context) -> Result<Option<KeyList>> {
        let list = || match self.only_key(context) {
            Some(key) => Ok(Some(KeyList::from_buf([key]))),
            None => self.combinations(context),
        };
        fuel::attempt(fuel::PAGE, list).unwrap_or(Ok(None))
    }

    /// The common case: one value for each column.
    #[inline]
    fn only_key(&self, context: &Context) -> Option<Key> {
        let ([product], mut key) = (&self.0[..], Key::EMPTY) else { return None };
        for offers in product {
            let [Offer::One(value)] = &offers[..] else { return None };
            key.push(&value.eval(&[], context).ok().filter(|value| !value.is_null())?);
        }
        Some(key)
    }

    fn combinations(&self, context: &Context) -> Result<Option<KeyList>> {
        let mut all = KeyList::new();
        for product in &self.0 {
            let mut keys: KeyList = smallvec![Key::EMPTY];
            for offers in product {
                let values = values(offers, context)?;
                if all.len() + keys.len().saturating_mul(values.len()) > MAX_KEYS {
                    return Ok(None);
                }
                // Each key gets its own copy of a value.
                let old = keys.iter().map(Key::heap_size).sum::<usize>() * values.len();
                let new = values.iter().map(Value::heap_size).sum::<usize>() * keys.len();
                fuel::spend((old + new) as u64)?;
                match values.as_slice() {
                    [value] => keys.iter_mut().for_each(|key| key.push(value)),
                    values => keys = keys.iter().flat_map(|key| extensions(key, values)).collect(),
                }
            }
            all.extend(keys);
        }
        if all.len() > 1 {
            all.sort_unstable();
            all.dedup();
        }
        Ok(Some(all))
    }
}

fn extensions<'a>(key: &'a Key, values: &'a [Value]) -> impl Iterator<Item = Key> + 'a {
    values.iter().map(|value| {
        let mut key = key.clone();
        key.push(value);
        key
    })
}

fn values(offers: &[Offer], context: &Context) -> Result<SmallVec<[Value; 1]>> {
    let mut values = SmallVec::<[Value; 1]>::new();
    for offer in offers {
        match offer {
            Offer::One(value) => values.push(value.eval(&[], context)?),
            Offer::Array(array) => {
                values.extend(array.eval(&[], context)?.as_array().unwrap_or(&[]).iter().cloned());
            }
        }
    }
    values.retain(|value| !value.is_null());
    Ok(values)
}

/// Takes one condition for each column, and returns what they offer and the other conditions.
fn product<'a>(
    columns: &[usize],
    mut conditions: Vec<&'a Expr>,
) -> Option<(Vec<Vec<Offer>>, Vec<&'a Expr>)> {
    let take = |&column: &usize| {
        let mut candidates = conditions.iter().enumerate();
        let (index, found) = candidates.find_map(|(i, c)| Some((i, offers(column, c)?)))?;
        conditions.remove(index);
        Some(found)
    };
    Some((columns.iter().map(take).collect::<Option<_>>()?, conditions))
}

/// The values of `column` for which `condition` is true, if it says just that.
fn offers(column: usize, condition: &Expr) -> Option<Vec<Offer>> {
    let gives = |a: &Expr, b: &Expr| a.as_column() == Some(column) && b.is_constant();
    match (condition.as_equality(), condition.as_equals_any(), condition) {
        (Some((a, b)), ..) if gives(a, b) => Some(vec![Offer::One(b.clone())]),
        (Some((a, b)), ..) if gives(b, a) => Some(vec![Offer::One(a.clone())]),
        (_, Some((a, array)), _) if gives(a, array) => Some(vec![Offer::Array(array.clone())]),
        (.., Expr::Or(branches)) => branches.iter().try_fold(Vec::new(), |mut all, branch| {
            all.extend(offers(column, branch)?);
            Some(all)
        }),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn equals(column: usize, value: i64) -> Expr {
        Expr::Column(column).equals(Expr::Literal(Value::Int(value)))
    }

    /// The keys over columns 0 and 1, and how many conditions are left.
    fn keys(conditions: &[Expr], params: &[Value]) -> Option<(Vec<Vec<Value>>, usize)> {
        let (keys, others) = Keys::find(&[0, 1], &conditions.iter().collect::<Vec<_>>())?;
        let list = keys.list(&Context::new(params, 0)).unwrap().unwrap();
        Some((list.iter().map(Key::values).collect(), others.len()))
    }

    fn pairs(pairs: &[[i64; 2]]) -> Vec<Vec<Value>> {
        pairs.iter().map(|pair| pair.map(Value::Int).into()).collect()
    }

    #[test]
    fn lists_multiply_without_duplicates_or_nulls() {
        let any = Expr::Column(1).equals_any(Expr::Param(0));
        let conditions = [any, equals(2, 9), Expr::or([equals(0, 1), equals(0, 2), equals(0, 1)])];
        let array = Value::Array([Value::Int(5), Value::Null, Value::Int(5)].into());
        assert_eq!(keys(&conditions, &[array]), Some((pairs(&[[1, 5], [2, 5]]), 1)));
        assert_eq!(keys(&conditions, &[Value::Null]), Some((pairs(&[]), 1)));
    }

    #[test]
    fn a_list_of_rows_gives_only_those_rows() {
        let row = |a, b| Expr::and([equals(0, a), equals(1, b)]);
        let conditions = [Expr::or([row(1, 2), row(3, 4)])];
        assert_eq!(keys(&conditions, &[]), Some((pairs(&[[1, 2], [3, 4]]), 1)));
    }

    #[test]
    fn part_of_a_key_is_not_enough() {
        assert_eq!(keys(&[equals(0, 1)], &[]), None);
        assert_eq!(keys(&[equals(0, 1), Expr::or([equals(1, 2), equals(2, 2)])], &[]), None);
        assert_eq!(keys(&[equals(0, 1), Expr::Column(1).equals(Expr::Column(2))], &[]), None);
    }
}
