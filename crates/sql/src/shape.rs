//! What statements have in common that differ only in their values, and the view that would serve them all.

use pg_query::protobuf::{
    AExprKind, BoolExpr, BoolExprType, LimitOption, ResTarget, SelectStmt, SetOperation, Token,
    a_const,
};
use pg_query::{DeparseOptions, Node, NodeEnum};

use crate::{Parsed, rescan};

/// A shape is cut off after so many bytes.
const MAX_SHAPE_BYTES: usize = 2 << 10;
/// Only so much of a text is looked at.
const MAX_SCANNED_BYTES: usize = 16 << 10;

/// `text` with no comments, each value written as `?`, and each list of values or of rows as its first item.
pub fn shape_of(text: &str) -> String {
    let text = &text[..text.floor_char_boundary(MAX_SCANNED_BYTES)];
    // A text may have been cut within its last token or comment.
    let without_last = || {
        let (end, ..) = rescan::pieces(text.as_bytes()).filter(|it| !it.2).last()?;
        pg_query::scan_tokens(&text[..end]).ok()
    };
    let tokens = pg_query::scan_tokens(text).ok().or_else(without_last).unwrap_or_default();
    let (mut shape, mut end) = (String::new(), 0);
    for token in tokens {
        let word = match token.token() {
            Token::SqlComment | Token::CComment => continue,
            Token::Iconst
            | Token::Fconst
            | Token::Sconst
            | Token::Usconst
            | Token::Bconst
            | Token::Xconst
            | Token::Param => "?",
            _ => &text[token.start as usize..token.end as usize],
        };
        let is_spaced =
            std::mem::replace(&mut end, token.end) < token.start || shape.ends_with(',');
        let is_near = shape.is_empty() || shape.ends_with('(') || matches!(word, "," | ")");
        let is_operand = word == "?" && shape.ends_with(['=', '<', '>']);
        shape.extend((!is_near && (is_spaced || is_operand)).then_some(' '));
        shape += word;
        if word == ")"
            && let Some(at) = shape.rfind("(?, ")
            && shape[at + 2..shape.len() - 1].split(", ?").all(str::is_empty)
        {
            shape.replace_range(at.., "(?, ...)");
        }
        if word == ")"
            && let Some(at) = shape.rfind("), (")
            && shape[..=at].ends_with(&shape[at + 3..])
        {
            shape.truncate(at + 1);
        }
        if shape.len() > MAX_SHAPE_BYTES {
            shape.truncate(shape.floor_char_boundary(MAX_SHAPE_BYTES));
            return shape + "...";
        }
    }
    shape
}

/// Statements that might create a view called `name` with the meaning of a query whose columns have these `headings`.
/// The columns that its `WHERE` equates with values are the view's key. Whether one is valid is for the caller to try.
pub fn views_for(query: &Parsed, headings: &[&str], name: &str) -> Vec<String> {
    let Some(NodeEnum::SelectStmt(select)) = query.node.as_deref() else { return Vec::new() };
    if select.op() != SetOperation::SetopNone {
        return Vec::new();
    }
    let mut select = SelectStmt::clone(select);
    (select.limit_count, select.limit_offset) = (None, None);
    select.limit_option = LimitOption::Default.into();
    select.having_clause.take_if(|test| has_params(test));
    let (mut keys, mut tests) = (Vec::new(), Vec::new());
    select.where_clause.take().into_iter().for_each(|test| split(*test, &mut keys, &mut tests));
    select.where_clause = match tests.len() {
        0 | 1 => tests.pop(),
        _ => {
            let all = BoolExpr {
                boolop: BoolExprType::AndExpr.into(),
                args: tests,
                ..BoolExpr::default()
            };
            Some(Node { node: Some(NodeEnum::BoolExpr(Box::new(all))) })
        }
    }
    .map(Box::new);

    let mut columns = Vec::<String>::new();
    headings.iter().for_each(|heading| _ = add_column(&mut columns, heading));
    let has_star = select.target_list.len() != headings.len();
    let mut key_names = Vec::new();
    for (key, heading) in &keys {
        let is_key = |target: &Node| matches!(&target.node, Some(NodeEnum::ResTarget(it)) if it.val.as_deref().is_some_and(|it| is_same(it, key)));
        key_names.push(match select.target_list.iter().position(is_key).filter(|_| !has_star) {
            Some(at) => columns[at].clone(),
            None => {
                let target = ResTarget { val: Some(Box::new(key.clone())), ..ResTarget::default() };
                select.target_list.push(Node { node: Some(NodeEnum::ResTarget(Box::new(target))) });
                add_column(&mut columns, heading)
            }
        });
    }
    // It may or may not have aggregates.
    let mut grouped = select.clone();
    let ungrouped =
        keys.into_iter().filter(|(key, _)| !select.group_clause.iter().any(|it| is_same(it, key)));
    grouped.group_clause.extend(ungrouped.map(|(key, _)| key));
    let key = match key_names.is_empty() {
        true => String::new(),
        false => format!(" WITH (key = '{}')", key_names.join(", ")),
    };
    let create = |select| {
        let text = text_of(select)?;
        Some(format!("CREATE MATERIALIZED VIEW {name} ({}){key} AS {text}", columns.join(", ")))
    };
    [select, grouped].into_iter().filter_map(create).collect()
}

/// Adds a name like `heading` that needs no quotes, and gives it.
fn add_column(columns: &mut Vec<String>, heading: &str) -> String {
    let plain = heading.to_ascii_lowercase().replace(|c: char| !c.is_ascii_alphanumeric(), "_");
    let numbered = (2..).map(|number| {
        format!("{}_{number}", plain.trim_start_matches(|c: char| c.is_ascii_digit()))
    });
    let is_free = |name: &String| !columns.contains(name) && weir_expr::quote_ident(name) == *name;
    let name = [plain.clone()].into_iter().chain(numbered).find(is_free).expect("it never ends");
    columns.push_mut(name).clone()
}

/// Sorts the conjuncts of `test` into keys, each with its column's name, and tests that a view can have.
fn split(test: Node, keys: &mut Vec<(Node, String)>, tests: &mut Vec<Node>) {
    match test.node {
        Some(NodeEnum::BoolExpr(all)) if all.boolop() == BoolExprType::AndExpr => {
            all.args.into_iter().for_each(|test| split(test, keys, tests));
        }
        _ if let Some(key) = as_key(&test) => keys.push(key),
        _ if has_params(&test) => {}
        _ => tests.push(test),
    }
}

fn as_key(test: &Node) -> Option<(Node, String)> {
    let NodeEnum::AExpr(test) = test.node.as_ref()? else { return None };
    let is_equality =
        matches!(test.kind(), AExprKind::AexprOp | AExprKind::AexprOpAny | AExprKind::AexprIn)
            && crate::ast::builtin_name(&test.name).ok()? == "=";
    let (a, b) = (test.lexpr.as_deref()?, test.rexpr.as_deref()?);
    let (column, _) =
        [(a, b), (b, a)].into_iter().find(|(_, value)| is_equality && is_value(value))?;
    let NodeEnum::ColumnRef(reference) = column.node.as_ref()? else { return None };
    Some((column.clone(), (*crate::ast::names(&reference.fields).ok()?.last()?).to_owned()))
}

fn is_value(node: &Node) -> bool {
    match &node.node {
        Some(NodeEnum::ParamRef(_)) => true,
        Some(NodeEnum::AConst(constant)) => !matches!(constant.val, Some(a_const::Val::Boolval(_))),
        Some(NodeEnum::TypeCast(cast)) => cast.arg.as_deref().is_some_and(is_value),
        Some(NodeEnum::List(list)) => list.items.iter().all(is_value),
        _ => false,
    }
}

fn text_of(select: SelectStmt) -> Option<String> {
    NodeEnum::SelectStmt(Box::new(select)).deparse(DeparseOptions::default()).ok()
}

fn is_same(a: &Node, b: &Node) -> bool {
    crate::bind::write(a).ok() == crate::bind::write(b).ok()
}

fn has_params(expr: &Node) -> bool {
    let tokens = crate::bind::write(expr).ok().and_then(|text| pg_query::scan_tokens(&text).ok());
    tokens.is_none_or(|tokens| tokens.iter().any(|token| token.token() == Token::Param))
}

#[test]
fn statements_that_differ_in_their_values_have_one_shape() {
    let shapes = [
        "SELECT a FROM t /* 7 */ WHERE b='x' AND c IN (1, 2, 3)",
        "SELECT a\n FROM t WHERE b= $1 AND c IN ( $2,$3)",
    ];
    assert_eq!(shapes.map(shape_of), ["SELECT a FROM t WHERE b= ? AND c IN (?, ...)"; 2]);
    assert_eq!(
        shape_of("INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')"),
        "INSERT INTO t VALUES (?, ...)"
    );
}

#[test]
fn a_long_statement_keeps_its_shape_wherever_it_is_cut() {
    let long = "x".repeat(MAX_SCANNED_BYTES);
    for (open, close) in [("'", "'"), ("E'", "'"), ("\"", "\""), ("$a$", "$a$"), ("/* /*", "*/ */")]
    {
        let text = format!("INSERT INTO \"a\" VALUES ($1 / 2, 'b', {open}{long}{close})");
        assert!(shape_of(&text).starts_with("INSERT INTO \"a\" VALUES (? / ?, ?"), "{open}");
    }
}
