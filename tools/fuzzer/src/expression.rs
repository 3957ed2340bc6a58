//! Random expressions of a wanted type, from templates. None of them can fail.
//!
//! In a template, `{int}` is any expression of that type, `{T}` one of the wanted type, `{U}` one of
//! some type that is the same throughout, and `{=}` the template's first argument again. `{?U}` is a
//! query of one such column, `{?}` any query, and `{#T}` a query of at most one value.

use crate::query::Generator;
use crate::types::{self, BOOL, Column, Type};

/// Each entry gives the types that its templates can have, or `*` for all.
/// Those marked `+` are only for schemas with functions, and those marked `^` for extended ones.
type Templates = &'static [(&'static str, &'static [&'static str])];

/// Without a cast, PostgreSQL's parser merges `(a AND b) AND c`, and no longer sees a group's key in it.
#[rustfmt::skip]
const SCALARS: Templates = &[
    ("*", &["coalesce({T}, {T})", "CASE WHEN {bool} THEN {T} ELSE {T} END", "CASE {U} WHEN {U} THEN {T} END", "greatest({T}, {T})", "nullif({T}, {T})::{type}"]),
    ("bool", &[
        "{U} = {U}", "{U} = {U}", "{U} <> {U}", "{U} < {U}", "{U} >= {U}", "{U} IS NULL", "{U} IS NOT NULL",
        "{U} IS DISTINCT FROM {U}", "{U} IS NOT DISTINCT FROM {U}", "{U} IN ({U}, {U})", "{U} NOT IN ({U}, {U})",
        "{U} BETWEEN {U} AND {U}", "({int}, {U}) < ({int}, {U})", "{bool}::bool AND {bool}", "{bool}::bool OR {bool}",
        "NOT {bool}", "{bool} IS NOT TRUE", "{int8} = {int}", "{int2} <= {int}", "{numeric} = {int}", "{float8} = {int}",
        "{float4} = {float8}", "{numeric} = trim_scale({numeric})", "{varchar} = {text}", "{date} = {timestamp}",
        "{timestamptz} > {date}", "{text} LIKE 'a%'", "{text} ILIKE {text}", "{text} ~ '^[ab]'", "{jsonb} @> {jsonb}",
        "{jsonb} ? 'a'", "{int[]} && {int[]}", "{int[]} @> {int[]}", "{text[]} @> ARRAY[{text}]",
        "{inet} <<= {inet}", "{text} ~* '^[[:alpha:]]'", "({int}, {U}) = ANY (ARRAY[({int}, {U})])", "{int} = ANY (ARRAY[[{int}], [{int}]])",
    ]),
    ("int", &[
        "{int} + {int}", "{int} - 1", "{int} * {int} % 4", "abs({int})", "{int} / 2", "{bool}::int", "{int2}::int",
        "({int8} % 3)::int", "length({text})", "length({bytea})", "cardinality({int[]})", "({int[]})[{int}]",
        "extract(month FROM {date})::int", "({date} - {date}) % 3",
    ]),
    ("int +", &["twice({int})", "or_else({int})", "or_else(other => {int}, own => {int})", "or_zero({int})"]),
    ("bool ^", &[
        "{citext} = upper({citext})::citext", "{citext} = {text}", "{citext} LIKE 'a%'", "{int4range} && {int4range}",
        "{int4range} @> {int}", "{numrange} -|- {numrange}", "hstore({text}, 'b') ? {text}",
    ]),
    ("int ^", &["hashtext({citext}) % 3", "upper({int4range})", "length({varbit})", "gcd({int}, {int})", "({int}::bit(4) & B'0110')::int"]),
    ("citext ^", &["('Z' || length({text}))::citext"]),
    ("int4range ^", &["{int4range} * {int4range}", "int4range({int}, NULL, '(]')"]),
    ("numrange ^", &["range_merge({numrange}, {numrange})"]),
    ("varbit ^", &["{varbit} || {varbit}"]),
    ("int2", &["{int2} - {int2}", "({int} % 3)::int2"]),
    ("int8", &["{int8} + {int}", "{int}::int8"]),
    ("float4", &["{float4} + {float4}", "({int} % 9)::float4"]),
    ("float8", &["{float8} - {float8}", "{float8} * 2", "{float4}::float8", "{int}::float8"]),
    ("numeric", &["{numeric} + {int}", "{numeric} - {numeric}", "round({numeric} / 3, 2)", "{int}::numeric(20, 2)::numeric"]),
    ("text", &[
        "{text} || {text}", "upper({text})", "left({text}, {int})", "{U}::text", "concat({U}, {int})", "{jsonb} ->> 'a'",
        "jsonb_typeof({jsonb})", "({text[]})[1]", "array_to_string({int[]}, '-')", "({numeric} * {numeric} / 7)::text",
        "to_char({timestamp}, 'YYYY-MM')", "encode({bytea}, 'hex')",
        "initcap({text})", "ROW({U}, {text})::text", "ARRAY[[{int}, 1], [2, {int}]]::text", "host({inet})",
    ]),
    ("varchar", &["{text}::varchar(1)::varchar"]),
    ("bytea", &["{bytea} || {bytea}", "sha224({bytea})"]),
    ("uuid", &["md5({text})::uuid"]),
    ("date", &["{date} + {int} % 40", "{timestamp}::date"]),
    ("timestamp", &["date_trunc('day', {timestamp})", "{date} + interval '1 month'", "{timestamp} - {interval}", "{timestamptz} AT TIME ZONE 'Asia/Tokyo'"]),
    ("timestamptz", &["{timestamptz} + {interval}", "date_trunc('month', {timestamptz})", "{date}::timestamptz"]),
    ("interval", &["{interval} + {interval}", "-{interval}", "{interval}::interval day to second(1)::interval"]),
    ("inet", &["broadcast({inet})", "network({inet})::inet"]),
    ("mood", &["{mood}::text::mood", "(enum_range(NULL::mood))[{int}]"]),
    ("jsonb", &["{jsonb} -> 'a'", "{jsonb} -> 0", "jsonb_build_object('a', {U})", "to_jsonb({int})", "to_jsonb(ROW({U}))"]),
    ("int[]", &["ARRAY[{int}, {int}]", "{int[]} || {int}", "array_remove({int[]}, {int})"]),
    ("text[]", &["ARRAY[{text}]", "{text[]} || {text[]}"]),
];

#[rustfmt::skip]
const SUBQUERIES: Templates = &[
    ("*", &["{#T}"]),
    ("int +", &["children({int})", "first_child({int})", "(SELECT sum(child * n)::int FROM family({int}) WITH ORDINALITY f(child, n))"]),
    ("text +", &["(SELECT min(to_jsonb(s)::text) FROM (SELECT) o LEFT JOIN {?int} s ON true)"]),
    ("bool", &[
        "EXISTS {?}", "NOT EXISTS {?}", "EXISTS {?}", "NOT EXISTS {?}", "{U} IN {?U}", "{U} NOT IN {?U}",
        "{U} < ANY {?U}", "{U} >= ALL {?U}", "{U} <= {#U}",
    ]),
    ("int[]", &["ARRAY(SELECT c0 FROM {?int} s ORDER BY 1)"]),
    ("text[]", &["ARRAY(SELECT key || value FROM jsonb_each_text(jsonb_build_object('a', {jsonb}, 'b', {int})) ORDER BY 1)"]),
];

/// `{F}` stands where a `FILTER` may.
#[rustfmt::skip]
const AGGREGATES: Templates = &[
    ("int", &["count(*){F}::int", "count({U}){F}::int", "count(DISTINCT {U}){F}::int", "sum({int}){F}::int % 100"]),
    ("int8", &["count(*){F}", "count({U}){F}", "sum({int}){F}", "sum(DISTINCT {int2}){F}"]),
    ("int int2 int8 float4 float8 numeric text date timestamp timestamptz interval int[] text[]", &["min({T}){F}", "max({T}){F}"]),
    ("float4 float8 numeric interval", &["sum({T}){F}", "sum(DISTINCT {T}){F}"]),
    ("numeric", &["round(avg({int}){F}, 2)", "sum({int8}){F} + 0.00"]),
    ("bool", &["bool_and({bool}){F}", "bool_or({bool}){F}"]),
    ("text", &[
        "string_agg({text}, ',' ORDER BY {=}){F}", "string_agg(DISTINCT {text}, '' ORDER BY {=} DESC){F}", "avg({int}){F}::text",
        "avg({numeric}){F}::text", "sum(trim_scale({numeric})){F}::text", "avg({float8}){F}::text", "avg(DISTINCT {int8}){F}::text",
    ]),
    ("bool int2 varchar bytea uuid date jsonb", &["(array_agg({T} ORDER BY {=}){F})[1]"]),
    ("int[]", &["array_agg({int} ORDER BY {U} DESC, {=}){F}", "array_agg(DISTINCT {int} ORDER BY {=}){F}"]),
    ("text[]", &["array_agg({text} ORDER BY {=} NULLS FIRST){F}"]),
    ("jsonb", &["jsonb_agg({jsonb} ORDER BY {=}){F}"]),
    ("citext", &["min({T}){F}", "max({T}){F}"]),
    ("int4range numrange varbit", &["(array_agg({T} ORDER BY {=}){F})[1]"]),
    ("inet mood", &["min({T}){F}", "max({T}){F}"]),
    ("int int2 int8", &["bit_or({T}){F}", "bit_xor({T}){F}"]),
    ("int text date mood", &["mode() WITHIN GROUP (ORDER BY {T}){F}", "percentile_disc(0.5) WITHIN GROUP (ORDER BY {T} DESC){F}"]),
    ("float8", &["percentile_cont(0.25) WITHIN GROUP (ORDER BY {int}){F}"]),
    ("int8", &["count(DISTINCT ({int}, {U})){F}"]),
    ("text", &["json_object_agg('k', {int} ORDER BY {=}){F}::text", "array_agg(ARRAY[{int}, 1] ORDER BY {=}){F}::text"]),
];

/// What an expression may mention, and how much more may be nested in it.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    columns: &'a [Column],
    depth: usize,
    subqueries: bool,
}

impl<'a> Scope<'a> {
    pub fn plain(columns: &'a [Column]) -> Self {
        Scope { columns, depth: 2, subqueries: false }
    }

    pub fn with_subqueries(columns: &'a [Column]) -> Self {
        Scope { subqueries: true, ..Scope::plain(columns) }
    }
}

impl Generator<'_> {
    /// Most often a column, as in real queries.
    pub fn value(&self, ty: Type, scope: Scope) -> String {
        let column = self.dice.any(scope.columns.iter().filter(|column| column.ty == ty));
        match (column, self.dice.below(10)) {
            (Some(column), 0..=6) => column.name.clone(),
            (_, 0..=8) if scope.depth > 0 => self.computed(ty, scope),
            _ => types::literal(self.dice, ty),
        }
    }

    pub fn condition(&self, scope: Scope) -> String {
        self.computed(BOOL, scope)
    }

    pub fn aggregate(&self, ty: Type, columns: &[Column]) -> String {
        self.expand(AGGREGATES, ty, Scope::plain(columns))
    }

    fn computed(&self, ty: Type, scope: Scope) -> String {
        let nests = scope.subqueries && self.has_fuel() && self.dice.one_in(2);
        self.expand(if nests { SUBQUERIES } else { SCALARS }, ty, scope)
    }

    fn expand(&self, templates: Templates, ty: Type, scope: Scope) -> String {
        let fitting = templates
            .iter()
            .filter(|(types, _)| *types == "*" || types.split(' ').any(|name| name == ty))
            .filter(|(types, _)| self.dice.calls_functions || !types.ends_with('+'))
            .filter(|(types, _)| self.dice.is_extended || !types.ends_with('^'))
            .flat_map(|(_, templates)| templates.iter().copied());
        // A template whose first argument no column can be makes a constant, and so comes last.
        let is_constant = |template: &&str| {
            let first = template.split(['{', '}']).nth(1);
            types::all().any(|ty| first == Some(ty) && !scope.columns.iter().any(|c| c.ty == ty))
        };
        let template = self.dice.shuffled(fitting).into_iter().min_by_key(is_constant);
        let other = self.dice.any(scope.columns).map_or(ty, |column| column.ty);
        let named = |name: &str| match name {
            "T" => ty,
            "U" => other,
            _ => types::all().find(|ty| *ty == name).expect("a template names a known type"),
        };

        let inner = Scope { depth: scope.depth - 1, ..scope };
        let mut pieces = Vec::<String>::new();
        for (index, piece) in template.expect("every type has one").split(['{', '}']).enumerate() {
            pieces.push(match piece {
                text if index % 2 == 0 => text.to_owned(),
                "=" => pieces[1].clone(),
                "type" => ty.to_owned(),
                "F" if self.dice.one_in(4) => format!(" FILTER (WHERE {})", self.condition(scope)),
                "F" => String::new(),
                "?" => format!("({})", self.query(&self.shape(), scope.columns)),
                _ => match piece.split_at(1) {
                    ("?", name) => format!("({})", self.query(&[named(name)], scope.columns)),
                    ("#", name) => format!("({})", self.scalar_query(named(name), scope.columns)),
                    _ => self.value(named(piece), inner),
                },
            });
        }
        format!("({})", pieces.concat())
    }
}
