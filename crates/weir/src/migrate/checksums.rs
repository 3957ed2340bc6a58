//! How the statements of a file are recognized when it is run again. Spacing and comments never count.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use sha2::{Digest, Sha256};
use weir_sql::script::{Entry, Kind, Subject};

use super::transaction;

/// Bounds a row of the history, since one transaction may have any number of statements.
pub const MAX_FINGERPRINTED: usize = 500;

pub struct Checksums<'a> {
    statements: &'a [Entry<'a>],
    folder: String,
    /// For each count of statements, a checksum of all of them. Release 0.2 recorded only this.
    pub exact: Vec<String>,
    /// Likewise, of what decides their effect: not of reads, timeouts or the case of keywords. At the end of a
    /// transaction that could only be a hidden change, it covers that transaction's queries too.
    pub effect: Vec<String>,
}

impl<'a> Checksums<'a> {
    /// `folder` is the name of the one that holds the file.
    pub fn of(statements: &'a [Entry<'a>], folder: String) -> Checksums<'a> {
        let hex = |hash: &Sha256| format!("{:x}", hash.clone().finalize());
        let (mut of_all, mut of_effect) = (Sha256::new(), Sha256::new());
        let (mut exact, mut effect) = (vec![hex(&of_all)], vec![hex(&of_effect)]);
        for (end, (statement, part)) in
            (1..).zip(statements.iter().zip(transaction::of_each(statements)))
        {
            let ended = part.filter(|it| it.end == end).map_or(&[][..], |it| &statements[it]);
            for part in
                statement.tokens().map(|(_, token)| token).chain(statement.data).chain([";"])
            {
                of_all.update(part.replace("\r\n", "\n") + "\0");
            }
            if !matches!(statement.kind, Kind::Read | Kind::Limit) {
                of_effect.update(normal_form(statement));
            }
            exact.push(hex(&of_all));
            let mut with_queries = of_effect.clone();
            hidden_changes(ended).for_each(|query| with_queries.update(normal_form(query)));
            effect.push(hex(&with_queries));
        }
        Checksums { statements, folder, exact, effect }
    }

    /// What an edited copy of the file would be likely to share with these of its statements: the file's first change,
    /// each change that must not be repeated, and each kind of write to a table from this folder.
    pub fn fingerprints(&self, part: Range<usize>, is_for_row: bool) -> BTreeSet<i64> {
        let is_change = |it: &&Entry| it.kind == Kind::Change;
        let first = self.statements.iter().find(is_change).map(|it| it.offset);
        let most = if is_for_row { MAX_FINGERPRINTED } else { usize::MAX };
        let statements = &self.statements[part];
        let queries = match is_for_row {
            true => Vec::from_iter(hidden_changes(statements).take(most)),
            false => Vec::from_iter(statements.iter().filter(|it| it.is_query)),
        };
        let mut all =
            BTreeSet::from_iter(queries.iter().map(|it| number_of(&["change", &normal_form(it)])));
        for change in statements.iter().filter(is_change).take(most) {
            let form = normal_form(change);
            all.extend((first == Some(change.offset)).then(|| number_of(&["first", &form])));
            all.extend((!change.is_idempotent).then(|| number_of(&["change", &form])));
            if let Subject::Writes(table) = &change.subject {
                let verb = form.split('\0').next().unwrap_or_default();
                all.insert(number_of(&["write", &self.folder, verb, table]));
            }
        }
        all
    }

    /// The fingerprint which says that the statements from the index `from` on have all run.
    pub fn ending(&self, from: usize) -> i64 {
        number_of(&["end", &String::from_iter(self.statements[from..].iter().map(normal_form))])
    }

    /// The index of each query in this `part` that [`effect`](Self::effect) may leave out, with a fingerprint.
    pub fn queries(&self, part: Range<usize>) -> impl Iterator<Item = (usize, i64)> {
        let mut counts = BTreeMap::<_, usize>::new();
        let is_left_out = |it: &Entry| it.is_query && matches!(it.kind, Kind::Read | Kind::Limit);
        part.filter(move |&at| is_left_out(&self.statements[at])).map(move |at| {
            let form = normal_form(&self.statements[at]);
            let nth = counts.entry(form.clone()).and_modify(|it| *it += 1).or_default();
            (at, number_of(&["query", &nth.to_string(), &form]))
        })
    }
}

/// The queries for whose sake `transaction` might be recorded, although it shows no change.
fn hidden_changes<'a>(transaction: &'a [Entry<'a>]) -> impl Iterator<Item = &'a Entry<'a>> {
    let shows_none = !transaction::has_change(transaction);
    transaction.iter().filter(move |it| shows_none && it.is_query)
}

fn normal_form(statement: &Entry) -> String {
    let words = statement.tokens().map(|(_, token)| match token.contains(['\'', '"', '$']) {
        true => token.to_owned(),
        false => token.to_ascii_lowercase(),
    });
    let parts = words.chain(statement.data.map(str::to_owned)).chain([";".to_owned()]);
    parts.map(|part| part.replace("\r\n", "\n") + "\0").collect()
}

/// A hash that fits in a `bigint`.
pub fn number_of(parts: &[&str]) -> i64 {
    i64::from_be_bytes(*Sha256::digest(parts.join("\0")).first_chunk().expect("it has 32 bytes"))
}
