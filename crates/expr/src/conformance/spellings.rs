//! Generates text in the small languages that types and functions read: the input of each type,
//! templates, pictures, patterns and names of zones. Some of it is then damaged, since what must be
//! rejected matters as much as what must be read.

use weir_types::Type;

use super::values::Generator;

const UNITS: &str = "microseconds¦us¦usecond¦milliseconds¦ms¦msecs¦second¦s¦secs¦minute¦m¦min¦HOUR¦h¦hrs¦day¦days¦d¦\
    week¦w¦month¦mon¦mons¦quarter¦qtr¦year¦y¦yrs¦decade¦dec¦century¦c¦cent¦millennium¦mil¦millenniums";
const FIELDS: &str = "epoch¦dow¦isodow¦doy¦isoyear¦julian¦j¦mm¦timezone¦timezone_hour¦timezone_minute¦timezone_h¦\
    timezones¦now¦jan¦ago¦nonsense¦";
const ZONES: &str = "UTC¦Z¦gmt¦America/New_York¦asia/kolkata¦Europe/Helsinki¦Australia/Lord_Howe¦Etc/GMT+5¦Japan¦PST¦\
    edt¦CET¦CEST¦IST¦NZDT¦NST¦MSK¦EST5EDT¦utc+3¦UTC-03:30¦abc2¦abc2def¦+02¦-8¦+02:00¦-03:30¦+0530¦+5:45:10¦+16¦3¦Mars¦Mars/Base¦";
const MONTHS: &str = "Jan¦january¦FEB¦Mar¦april¦May¦jun¦July¦aug¦Sep¦sept¦October¦nov¦Dec";

/// Every pattern that PostgreSQL's manual lists for dates and times.
const TEMPLATE_PATTERNS: &str = "HH¦HH12¦HH24¦MI¦SS¦MS¦US¦FF1¦FF2¦FF3¦FF4¦FF5¦FF6¦SSSS¦SSSSS¦AM¦PM¦A.M.¦P.M.¦Y,YYY¦YYYY¦\
    YYY¦YY¦Y¦IYYY¦IYY¦IY¦I¦BC¦AD¦B.C.¦A.D.¦MONTH¦Month¦MON¦Mon¦MM¦DAY¦Day¦DY¦Dy¦DDD¦IDDD¦DD¦D¦ID¦W¦WW¦IW¦CC¦J¦Q¦RM¦TZ¦\
    TZH¦TZM¦OF¦FX¦YYYY¦MM¦DD¦HH24¦MI";

impl Generator {
    /// Text for a parameter of a function, if that is written in a language of its own.
    pub fn argument(&mut self, function: &str, index: usize, of_number: bool) -> Option<String> {
        let is_regex = function.contains("regexp")
            || matches!(function, "~" | "!~" | "~*" | "!~*" | "substring");
        Some(match (function, index) {
            ("extract" | "date_part" | "date_trunc", 0) => {
                let names = self.pick(&[UNITS, UNITS, FIELDS]);
                self.word(names)
            }
            ("timezone", 0) | ("date_trunc", 2) | ("make_timestamptz", 6) => self.word(ZONES),
            ("to_char", 1) if of_number => self.picture(),
            ("to_char" | "to_date" | "to_timestamp", 1) => self.template(),
            ("encode" | "decode", 1) => self.word("hex¦base64¦base64¦escape¦HEX¦rot13"),
            ("decode", 0) => {
                self.words(6, "00¦fF¦YWJj¦MTIz¦/A¦+¦=¦==¦Q¦ ¦\n¦\u{c}¦\\\\¦\\001¦\\¦\\x¦é")
            }
            ("convert_to" | "convert_from", 1) => {
                self.word("UTF8¦utf-8¦LATIN1¦win1252¦KOI8R¦nonsense")
            }
            ("digest", 1) | ("hmac", 2) => {
                self.word("md5¦sha1¦SHA224¦sha256¦sha-256¦sha384¦sha512")
            }
            ("crypt", 1) => {
                self.word("$2a$04$abcdefghijklmnopqrstuv¦$2a$04$0123456789./ABCDEFGHIO and more")
            }
            ("format", 0) => self.words(
                4,
                "%s¦%s¦%I¦%L¦%%¦%2$s¦%1$L¦%0$s¦%1$%¦%5s¦%-s¦%*s¦%z¦%¦ ¦é¦$¦%9999999999$s",
            ),
            // PostgreSQL takes seconds to repeat nothing two billion times.
            ("repeat", 0) => self.word("a¦é¦a b"),
            ("like_escape", 0) => self.words(5, "a¦#¦%¦_¦\\¦é"),
            ("similar_to_escape", 0) => self.similar(),
            ("like_escape" | "similar_to_escape", 1) => self.word("#¦#¦\\¦¦é¦ab¦%"),
            ("regexp_replace", 2) => self.words(3, "X¦<¦\\1¦\\2¦\\&¦\\\\¦\\¦\\0¦$1¦é"),
            (_, 1) if is_regex => self.regex(),
            (_, 2..) if is_regex => self.words(2, "g¦g¦g¦i¦i¦c¦n¦m¦s¦p¦w¦x¦t¦q¦b¦e¦z¦1"),
            (_, 1) if function.contains("~~") => self.words(5, "%¦%¦_¦a¦b¦A¦\\¦é¦É¦ "),
            _ => return None,
        })
    }

    /// Text to be read as a value of a type.
    pub fn input(&mut self, ty: &Type) -> String {
        let text = match ty {
            Type::Bool => self.word("t¦TRUE¦ye¦no¦on¦of¦off¦o¦1¦0¦2¦ f "),
            Type::Float4 | Type::Float8 | Type::Numeric(_) if self.one_in(3) => self.word(
                "1.¦.5¦1e3¦1e+3¦1e 3¦1e-400¦1e400¦1e200000¦0e200000¦1e-20000¦1e9999999999¦1.5e¦nan¦-nan¦nan(1)¦+inf¦-Infinity¦0x1F¦0x1p3¦1_000",
            ),
            Type::Date | Type::Timestamp | Type::TimestampTz => self.moment(),
            Type::Time if self.one_in(4) => self.moment(),
            Type::Time => format!("{}{}", self.clock(), self.zone()),
            Type::Interval => self.duration(),
            Type::Bytea if self.one_in(2) => self.words(5, "\\x¦a¦0F¦ ¦\\\\¦\\101¦\\400¦\\9¦é¦\n"),
            Type::Uuid => self.word("{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}¦A0EEBC999C0B4EF8BB6D6BB9BD380A11¦a0ee-bc99-9c0b4ef8-bb6d6bb9-bd380a11"),
            Type::Json | Type::Jsonb if self.one_in(4) => self.word(
                r#""\u0000"¦"\ud83d"¦"\ude00"¦"\ud83dx"¦"\x"¦1e200000¦[1e200000,¦01¦-¦1.¦1e¦[1,]¦{"a":1,}¦nul¦truex¦[1] 2¦"#,
            ),
            Type::Array(element) if self.one_in(2) => {
                let element = |g: &mut Self| match g.between(0, 4) {
                    0 => g.word("null¦\"NULL\"¦ 1 ¦\"1\" ¦\\1¦{1}¦¦a b¦\"a\"b¦n\\ull"),
                    _ => g.value(element),
                };
                format!("{}{{{}}}", self.word("¦¦¦¦ ¦[1:2]="), self.list((0, 3), ",", element))
            }
            Type::RegType => self.word("int¦integer¦INT4¦text[]¦varchar(3)¦double precision¦\"char\"¦char¦23¦0¦-¦inet¦nonsense"),
            Type::Char | Type::Void => self.text(),
            _ => self.value(ty),
        };
        self.damaged(text, " ¦ ¦\t¦\u{b}¦\u{c}¦-¦+¦.¦,¦:¦/¦0¦1¦9¦e¦T¦x¦\"¦\\¦{¦}¦é")
    }

    /// Usually the text itself, and otherwise with a character or two added, dropped or replaced.
    pub fn damaged(&mut self, text: String, extras: &str) -> String {
        let mut chars: Vec<_> = text.chars().collect();
        while self.one_in(4) {
            let at = self.between(0, chars.len() as i64) as usize;
            let end = (at + usize::from(self.one_in(2))).min(chars.len());
            let added = if self.one_in(3) { String::new() } else { self.word(extras) };
            chars.splice(at..end, added.chars());
        }
        chars.into_iter().collect()
    }

    fn clock(&mut self) -> String {
        let (hour, minute, second) =
            (self.between(0, 24), self.between(0, 60), self.between(0, 60));
        match self.between(0, 7) {
            0..=1 => self.time(),
            2 => format!("{hour}:{minute:02}"),
            3 => format!("{}:{minute:02}{}", hour % 14, self.word(" am¦ PM¦pm¦:00 AM")),
            4 => format!("{hour:02}{minute:02}{second:02}{}", self.word("¦¦.5")),
            5 => format!("{hour:02}{minute:02}"),
            6 => format!("{minute}:{second}.{}", self.digits(0, 3)),
            _ => format!("{hour}:{minute}:{second}.{}", self.digits(0, 9)),
        }
    }

    fn zone(&mut self) -> String {
        if self.one_in(2) { String::new() } else { self.word(" ¦ ¦") + &self.word(ZONES) }
    }

    fn moment(&mut self) -> String {
        let year = self.word("2020¦2021¦1999¦1883¦0044¦0000¦69¦70¦5¦123¦10001¦294276¦5874898");
        let (month, day, name) = (self.between(1, 12), self.between(1, 31), self.word(MONTHS));
        let by = self.word("-¦-¦/¦.¦ ");
        let date = match self.between(0, 12) {
            0..=3 => format!("{year}-{month:02}-{day:02}"),
            4 => format!("{year}{by}{month}{by}{day}"),
            5 => format!("{month}{by}{day}{by}{year}"),
            6 => format!("{year}{month:02}{day:02}"),
            7 => format!("{name} {day}, {year}"),
            8 => format!("{day}{by}{name}{by}{year}"),
            9 => format!("{year}{by}{name}{by}{day}"),
            10 => format!("{year}{by}{:03}", self.between(0, 367)),
            11 => format!("Thu {name} {day} {} {year}", self.clock()),
            _ => self.word(
                "epoch¦infinity¦-infinity¦+infinity¦today¦allballs¦J2451187¦y2020m1d2¦nonsense¦",
            ),
        };
        let before = if self.one_in(8) {
            self.word("Thu, ¦tues ¦Monday ¦on ¦04:05 ¦PST ")
        } else {
            String::new()
        };
        let time = if self.one_in(4) {
            String::new()
        } else {
            self.word(" ¦ ¦ ¦T¦ at ¦, ") + &self.clock()
        };
        format!("{before}{date}{time}{}{}", self.zone(), self.word("¦¦¦¦¦¦¦¦ BC¦ ad¦ dst"))
    }

    fn duration(&mut self) -> String {
        let number = |g: &mut Self| {
            match g.between(0, 9) {
            0..=5 => format!("{}{}", g.word("¦¦¦-¦+"), g.between(0, 70)),
            6..=8 => format!("{}{}.{}", g.word("¦-"), g.digits(0, 2), g.digits(0, 8)),
            _ => g.word("2147483647¦2147483648¦-2147483648¦178956971¦9223372036854775807¦99999999999999999999"),
        }
        };
        if self.one_in(5) {
            let date = self.list((0, 3), "", |g| number(g) + &g.word("Y¦M¦W¦D"));
            let time = self.list((0, 3), "", |g| number(g) + &g.word("H¦M¦S"));
            return format!("P{date}{}{time}", self.word("T¦T¦T¦¦0001-02-03T"));
        }
        let term = |g: &mut Self| match g.between(0, 9) {
            0 => format!("{}{}", g.word("¦-¦+¦1"), g.clock()),
            1 => format!("{}-{}", g.between(-3, 30), g.between(0, 12)),
            2 => number(g),
            _ => format!("{}{}{}", number(g), g.word(" ¦ ¦"), g.word(UNITS)),
        };
        let between = self.word(" ¦ ¦ ¦, ¦");
        format!(
            "{}{}{}",
            self.word("¦¦¦@ "),
            self.list((1, 3), &between, term),
            self.word("¦¦¦ ago")
        )
    }

    pub fn template(&mut self) -> String {
        if self.one_in(4) {
            return self.word(
                "YYYY-MM-DD HH24:MI:SS.US¦YYYYMMDDHH24MISS¦DD Mon YYYY¦FMMonth FMDDth, YYYY BC¦MM/DD/YY HH12:MI P.M.¦\
                 YYYY-MM-DD\"T\"HH24:MI:SS.FF3TZH:TZM¦YYYY DDD SSSS¦Dy, DD Mon YYYY HH24:MI TZH",
            );
        }
        let piece = |g: &mut Self| {
            let pattern = g.word(TEMPLATE_PATTERNS);
            let pattern = if g.one_in(5) { pattern.to_lowercase() } else { pattern };
            let (prefix, suffix) = (g.word("¦¦¦¦¦¦¦¦FM¦fm¦TM"), g.word("¦¦¦¦¦¦¦¦¦¦TH¦th¦SP"));
            format!(
                "{prefix}{pattern}{suffix}{}",
                g.word("¦¦ ¦ ¦ ¦-¦-¦:¦/¦, ¦  ¦\"at\"¦\"a\\\"d\"¦\\\"¦x¦é¦1")
            )
        };
        let template = self.list((0, 4), "", piece);
        self.damaged(template, "\"¦\\¦F¦M¦y¦D¦.¦ ")
    }

    fn picture(&mut self) -> String {
        let whole = self.words(6, "9¦9¦9¦9¦0¦,¦G");
        let fraction = if self.one_in(2) {
            self.word(".¦.¦D") + &self.words(4, "9¦9¦0¦999999")
        } else {
            String::new()
        };
        let picture = format!(
            "{}{}{whole}{fraction}{}",
            self.word("¦¦FM¦FM¦fm¦$¦FM$ "),
            self.word("9¦9¦0¦"),
            self.word("¦¦¦%¦ ")
        );
        self.damaged(picture, "S¦MI¦PL¦SG¦PR¦L¦RN¦TH¦V¦EEEE¦B¦C¦FM¦.¦,¦\"¦\\¦ ¦-¦é¦d¦g")
    }

    pub fn similar(&mut self) -> String {
        self.words(5, "%¦%¦_¦a¦b¦(a|b)¦|¦*¦+¦?¦{2}¦[ab]¦[^a]¦[%_]¦[]a]¦[[:alpha:]%]¦[¦]¦.¦^¦$¦\\¦#¦#\"¦#\"¦\\\"¦#%¦\\d¦é")
    }

    fn regex(&mut self) -> String {
        let prefix = if self.one_in(8) {
            self.word("(?i)¦(?n)¦(?x)¦(?q)¦(?pw)¦(?e)¦(?z)¦***=¦***:")
        } else {
            String::new()
        };
        let regex = prefix + &self.branch(2);
        self.damaged(regex, "(¦)¦[¦]¦{¦}¦*¦?¦+¦\\¦-¦^¦ ¦#¦,¦:¦&¦~")
    }

    fn branch(&mut self, depth: u32) -> String {
        let piece = |g: &mut Self| {
            let atom = match g.between(0, 11) {
                0..=4 => g.word("a¦a¦b¦b¦c¦A¦.¦.¦ ¦,¦1¦é¦É¦k"),
                5 => g.word(
                    r"\d¦\D¦\s¦\S¦\w¦\W¦\n¦\.¦\\¦\x61¦\u00e9¦\b¦\B¦\e¦\cJ¦\141¦\1¦\p¦\z¦\<¦\é¦\ ",
                ),
                6 => return g.word(r"^¦$¦\A¦\Z¦\m¦\M¦\y¦\Y¦[[:<:]]¦(?=a)"),
                7..=8 => {
                    let items = r"a¦b¦A-C¦a-c¦é¦-¦]¦[¦^¦&&¦~~¦ ¦\d¦\W¦\s¦\n¦\]¦[:alpha:]¦[:upper:]¦[:space:]¦[:punct:]¦[:print:]¦[:cntrl:]¦[:blank:]¦[:word:]¦[:no:]¦[.a.]¦c-a¦Z-a";
                    format!("[{}{}]", g.word("¦¦^"), g.list((1, 3), "", |g| g.word(items)))
                }
                _ if depth == 0 => g.word("a¦b"),
                9 => format!("({}|{})", g.branch(depth - 1), g.branch(depth - 1)),
                _ => format!("({}{})", g.word("¦¦?:"), g.branch(depth - 1)),
            };
            atom + &g.word("¦¦¦¦¦¦¦¦¦¦¦¦*¦*¦+¦+¦?¦?¦*?¦+?¦??¦{2}¦{0}¦{1,}¦{0,2}¦{1,2}?¦{1,1}?¦{,2}")
        };
        self.list((0, 3), "", piece)
    }
}
