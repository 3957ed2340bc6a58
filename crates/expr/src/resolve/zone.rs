//! Writes the session's time zone into the casts and calls that depend on it.
//!
//! In UTC nothing is written, and `timestamp` and `timestamptz` convert to each other for free.

use weir_types::Type;
use weir_types::datetime::Zone;

use super::{Resolver, Typed, folded};
use crate::cast::Method;
use crate::{Cast, Expr, Function, Styles};

impl Resolver {
    /// The zone, for an expression that depends on it, unless it is UTC.
    pub fn zone_unless_utc(&mut self) -> Option<&Zone> {
        self.used_zone = true;
        Some(&self.zone).filter(|zone| !zone.is_utc())
    }

    /// The zone that a conversion must go by, if any.
    pub(super) fn zone_between(&mut self, from: &Type, to: &Type) -> Option<Zone> {
        if from.has_zone() == to.has_zone() { None } else { self.zone_unless_utc().cloned() }
    }

    pub(super) fn convert(
        &mut self,
        (mut expr, mut from): Typed,
        to: Type,
        method: Method,
    ) -> Expr {
        if from == to {
            return expr;
        }
        self.used_styles |= Styles::of_conversion(&from, &to);
        if prints_interval(&from, &to) {
            self.used_interval_style = true;
            if self.has_iso_intervals {
                expr = folded(Expr::Call(Function::known("iso intervals(T)"), vec![expr]));
                from = from
                    .map_scalars(&mut |it| if it.has_interval() { Type::Text } else { it.clone() });
                return self.convert((expr, from), to, method);
            }
        }
        let zone = self.zone_between(&from, &to);
        let (from, to) = (self.enums.labelled(&from), self.enums.labelled(&to));
        folded(Expr::Cast(Box::new(Cast { from, to, method, zone }), Box::new(expr)))
    }

    pub(super) fn call(&mut self, mut function: Function, mut args: Vec<Expr>) -> Expr {
        // `to_char` can show what a zone is called, which need not be UTC where its clocks are.
        let shows_name =
            |zone: &Zone| function.name() == "to_char" && zone.abbreviation(0) != "UTC";
        if let Some(twin) = function.zoned()
            && (self.zone_unless_utc().is_some() || shows_name(&self.zone))
        {
            function = twin;
            args.push(Expr::literal(self.zone.name()));
        }
        folded(Expr::Call(function, args))
    }

    pub(super) fn today(&mut self) -> Expr {
        self.convert((Expr::Now, Type::TimestampTz), Type::Date, Method::Assign)
    }

    /// What a literal such as `'today'` means, if it is wanted as a date or a timestamp.
    pub(super) fn relative_moment(&mut self, text: &str, wanted: &Type) -> Option<Typed> {
        if !matches!(wanted, Type::Date | Type::Timestamp | Type::TimestampTz) {
            return None;
        }
        let days = match text.trim_ascii().to_ascii_lowercase().as_str() {
            "now" => return Some((Expr::Now, Type::TimestampTz)),
            "yesterday" => -1,
            "today" => 0,
            "tomorrow" => 1,
            _ => return None,
        };
        Some((
            Expr::Call(Function::known("+(date, int4)"), vec![self.today(), Expr::literal(days)]),
            Type::Date,
        ))
    }
}

fn prints_interval(from: &Type, to: &Type) -> bool {
    let to = to.element().unwrap_or(to);
    from.has_interval() && (to.is_collatable() || matches!(to, Type::Json | Type::Jsonb))
}

impl Expr {
    /// Whether it makes text or JSON of an interval, as a session's `IntervalStyle` should decide.
    pub fn prints_interval(&self) -> bool {
        self.contains(
            &|it| matches!(it, Expr::Cast(cast, _) if prints_interval(&cast.from, &cast.to)),
        )
    }
}
