//! Generates values of every type, in their text format. Most are ordinary, so that calls get past
//! their checks of range, and the rest sit on the edges of the type.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_types::Type;

/// A seeded source of values, and of the [spellings](super::spellings) of inputs and patterns.
pub struct Generator(StdRng);

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn between(&mut self, low: i64, high: i64) -> i64 {
        self.0.random_range(low..=high)
    }

    pub fn one_in(&mut self, times: u32) -> bool {
        self.0.random_ratio(1, times)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).unwrap().clone()
    }

    /// One of the choices that `¦` separates.
    pub fn word(&mut self, choices: &str) -> String {
        self.pick(&choices.split('¦').collect::<Vec<_>>()).to_owned()
    }

    /// From `least` to `most` items, with a separator between them.
    pub fn list(
        &mut self,
        (least, most): (i64, i64),
        separator: &str,
        mut item: impl FnMut(&mut Self) -> String,
    ) -> String {
        let items: Vec<_> = (0..self.between(least, most)).map(|_| item(self)).collect();
        items.join(separator)
    }

    pub fn words(&mut self, most: i64, choices: &str) -> String {
        self.list((0, most), "", |g| g.word(choices))
    }

    pub fn digits(&mut self, least: i64, most: i64) -> String {
        self.list((least, most), "", |g| g.between(0, 9).to_string())
    }

    /// A value of a type. It may be out of range, and is then not used.
    pub fn value(&mut self, ty: &Type) -> String {
        match ty {
            Type::Bool => self.word("t¦f"),
            Type::Int2 => self.integer(16),
            Type::Int4 => self.integer(32),
            Type::Int8 => self.integer(64),
            Type::Oid => self.word("0¦16¦23¦1043¦1700¦1184¦1007¦1042¦2147483648¦4294967295"),
            Type::Float4 | Type::Float8 => self.float(),
            Type::Numeric(_) => self.numeric(),
            Type::Text
            | Type::Varchar(_)
            | Type::Bpchar(_)
            | Type::Name
            | Type::Citext
            | Type::Unknown => self.text(),
            Type::Char => self.word("a¦Z¦1¦ ¦¦\\"),
            Type::Bytea if self.one_in(10) => {
                format!("\\x{}", "a7".repeat(self.pick(&[56, 57, 114])))
            }
            Type::Bytea => format!("\\x{}", self.words(6, "00¦ff¦5c¦41¦61¦27¦c3a9¦0a¦7f¦80¦20")),
            Type::Uuid => format!("{:032x}", self.0.random::<u128>()),
            Type::Date | Type::Timestamp | Type::TimestampTz => self.timestamp(),
            Type::Time => self.time(),
            Type::Interval | Type::IntervalOf(_) => self.interval(),
            Type::Inet | Type::Cidr => self.address(),
            Type::Json | Type::Jsonb => self.json(3),
            Type::Hstore => self.list((0, 3), ", ", |g| {
                let key = g.word(r#"a¦b¦ab¦1¦""¦"é""#);
                key + &g.word("=>¦ => ") + &g.word(r#"1¦a¦NULL¦"null"¦""¦"x \"y\\"¦b\,c"#)
            }),
            Type::Bit(_) | Type::Varbit(_) => {
                self.word("¦0¦1¦101¦011¦110¦b1001¦x1F¦xfedcba98¦X80000000000000ff¦110010011")
            }
            Type::Range(_) if self.one_in(10) => self.word("empty¦ EMPTY"),
            Type::Range(of) => {
                let bounds = self
                    .list((2, 2), ",", |g| if g.one_in(6) { String::new() } else { g.value(of) });
                format!("{}{bounds}{}", self.word("[¦("), self.word("]¦)"))
            }
            Type::Array(element) => {
                let element = |g: &mut Self| match g.one_in(8) {
                    true => "NULL".to_owned(),
                    false => format!(
                        "\"{}\"",
                        g.value(element).replace('\\', "\\\\").replace('"', "\\\"")
                    ),
                };
                if self.one_in(5) {
                    let width = self.between(1, 2);
                    let row =
                        |g: &mut Self| format!("{{{}}}", g.list((width, width), ",", element));
                    return format!("{{{}}}", self.list((1, 2), ",", row));
                }
                format!("{{{}}}", self.list((0, 4), ",", element))
            }
            Type::RegType => self.word("int4¦text¦_int8¦timestamptz¦bpchar"),
            Type::Int2Vector => self.list((0, 3), " ", |g| g.integer(16)),
            Type::Void => String::new(),
            Type::RegClass
            | Type::RegNamespace
            | Type::Numbered(_)
            | Type::Record(_)
            | Type::Enum(_)
            | Type::Label(_) => {
                unreachable!("{ty} needs a catalog")
            }
        }
    }

    fn address(&mut self) -> String {
        if self.one_in(3) {
            let address = self.word("::¦::1¦::2:3¦::ffff:1.2.3.4¦2001:DB8::¦2001:db8::8:0:0:1¦1:0:0:2:0:0:0:3¦1:2:3:4:5:6:0:8¦ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff");
            return address + &self.word("¦¦/0¦/32¦/64¦/127¦/128¦/129");
        }
        let least = self.pick(&[1, 4, 4]);
        self.list((least, 4), ".", |g| g.word("0¦0¦0¦1¦10¦10¦128¦192¦224¦255"))
            + &self.word("¦¦/0¦/8¦/9¦/16¦/24¦/31¦/32")
    }

    fn integer(&mut self, bits: u32) -> String {
        let (least, most) = (i64::MIN >> (64 - bits), i64::MAX >> (64 - bits));
        let int = match self.between(0, 11) {
            0..=4 => self.between(-2, 5),
            5..=7 => self.between(-12, 70),
            8 => self.between(-3000, 3000),
            9 => self.between(least, most) >> self.between(0, i64::from(bits) - 1),
            _ => self.pick(&[least, least + 1, most, most - 1, most / 2 + 1]),
        };
        int.to_string()
    }

    fn decimal(&mut self, whole: i64, fraction: i64) -> String {
        format!("{}{}.{}", self.word("¦¦-"), self.digits(1, whole), self.digits(0, fraction))
    }

    fn float(&mut self) -> String {
        match self.between(0, 9) {
            0..=1 => self.integer(32),
            2 => format!("{}.5", self.between(-9, 9)),
            3..=4 => self.decimal(2, 3),
            5 => self.decimal(11, 10),
            6 => format!("{}e{}", self.decimal(1, 17), self.between(-25, 25)),
            7 => format!("{}e{}", self.decimal(1, 2), self.between(-324, 308)),
            _ => self.word(
                "0¦-0¦1¦-1¦0.1¦-0.04¦NaN¦Infinity¦-Infinity¦1.7976931348623157e308¦5e-324¦1e-310¦3.4e38¦1e-45¦\
                 16777216¦2147483647.5¦-2147483648.5¦9223372036854775807¦-9223372036854775808¦1e15¦59.9999999¦1e23",
            ),
        }
    }

    fn numeric(&mut self) -> String {
        match self.between(0, 11) {
            0..=1 => self.integer(64),
            2 => format!("{}.5", self.between(-9, 9)),
            3..=5 => self.decimal(2, 3),
            6..=7 => self.decimal(8, 8),
            8 => self.decimal(30, 30),
            9 => format!("{}e{}", self.decimal(1, 4), self.between(-40, 40)),
            _ => self.word(
                "0¦0.00¦1¦1.0¦-1¦10¦10.0¦0.1¦0.9¦1.1¦9999.9999¦10000¦0.0001¦1.00000000000000000001¦0.99999999¦5999¦\
                 -5999.5¦2147483647.5¦-2147483647¦1e-500¦1e400¦NaN¦Infinity¦-Infinity",
            ),
        }
    }

    pub fn text(&mut self) -> String {
        match self.between(0, 9) {
            0..=2 => self.word("¦a¦b¦1¦0¦-1¦,¦ ¦ab¦é¦+1¦ 1"),
            3..=6 => self.words(7, "a¦a¦b¦b¦c¦A¦B¦1¦ ¦,¦\n¦é¦_"),
            _ => self.words(
                5,
                "Hello¦wORLD¦ ¦naïve¦É¦日本¦😀¦'¦\"¦\\¦%¦_¦\t¦\n¦\r¦\u{b}¦\u{c}¦\u{1}¦{¦}¦null¦42¦.¦-¦ß¦K¦\u{a0}¦٣",
            ),
        }
    }

    pub fn time(&mut self) -> String {
        if self.one_in(6) {
            return self.word("00:00:00¦12:00:00¦24:00:00¦23:59:59.999999¦00:00:00.5");
        }
        let (hour, minute, second) =
            (self.between(0, 23), self.between(0, 59), self.between(0, 59));
        format!("{hour:02}:{minute:02}:{second:02}.0{}", self.digits(0, 5))
            .replace(".0", &self.word(".0¦.5¦.9"))
    }

    fn timestamp(&mut self) -> String {
        let (month, day, time) = (self.between(1, 12), self.between(1, 31), self.time());
        match self.between(0, 11) {
            0..=3 => format!("{}-{month}-{day} {time}", self.between(1990, 2040)),
            4 => format!("{:04}-{month}-{day} {time}", self.between(1, 2500)),
            5 => format!("{:04}-{month}-{day} {time} BC", self.between(1, 4713) >> self.between(0, 9)),
            6 => format!("{}-{month}-{day} {time}", self.between(9990, 294_000) >> self.between(0, 4)),
            // The days on which the zones under test change their clocks.
            7..=8 => {
                let day = self.word("2021-03-14¦2021-11-07¦2021-03-28¦2021-10-31¦2021-04-03¦2021-10-02¦2018-11-04¦2018-02-17");
                format!("{day} {}:{}", self.between(0, 16), self.word("00¦30¦45"))
            }
            9..=10 => {
                let year = self.word("0001¦1900¦1969¦1970¦1999¦2000¦2001¦2020¦2021¦2100");
                format!("{year}-{} {time}", self.word("01-01¦01-03¦01-31¦02-28¦02-29¦03-31¦12-29¦12-31"))
            }
            _ => self.word("infinity¦-infinity¦4714-11-24 BC¦0001-12-31 BC¦294247-01-10¦294276-12-31¦5874897-12-31"),
        }
    }

    fn interval(&mut self) -> String {
        if self.one_in(6) {
            return self.word(
                "0¦1 day¦24 hours¦1 mon¦30 days¦15 min¦1 us¦-1 us¦1 year¦1 mon -1 us¦2147483647 mons¦-2147483648 mons¦\
                 2147483647 days¦-2147483648 days¦9223372036854775807 us¦-9223372036854775807 us",
            );
        }
        let mut field = |most: i64| {
            if self.one_in(2) { 0 } else { self.between(-most, 2 * most) >> self.between(0, 8) }
        };
        format!(
            "{} mons {} days {} mins {} us",
            field(3000),
            field(400),
            field(5000),
            field(90_000_000)
        )
    }

    pub fn json(&mut self, depth: i64) -> String {
        let space = self.word("¦¦ ¦\n ");
        let separator = format!(",{space}");
        match self.between(if depth == 0 { 4 } else { 0 }, 6) {
            0..=1 => format!("[{}{space}]", self.list((0, 3), &separator, |g| g.json(depth - 1))),
            2..=3 => {
                let member = |g: &mut Self| {
                    format!("\"{}\"{space}:{}", g.word("a¦a¦b¦1¦ab¦¦é¦\\u0061"), g.json(depth - 1))
                };
                format!("{{{space}{}}}", self.list((0, 3), &separator, member))
            }
            _ => self.word(
                r#"null¦true¦false¦0¦1¦1.0¦-1.50¦1e2¦-0¦2.5E-3¦3000000000¦"a"¦"b"¦"1"¦""¦"x\n\u00e9\"\/"¦"\ud83d\ude00""#,
            ),
        }
    }
}
