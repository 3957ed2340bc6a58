//! How a client wants values written.

/// How a value is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    /// As text.
    Text = 0,
    /// In PostgreSQL's binary format.
    Binary = 1,
}

/// The formats of a list of values.
#[derive(Clone)]
pub struct Formats {
    /// How many values the client took there to be, if it gave a format for each.
    pub count: Option<usize>,
    /// That of the first value.
    pub first: Format,
    /// Every format, unless all are the same.
    pub mixed: Vec<Format>,
}

impl Formats {
    /// Text for all.
    pub const TEXT: Formats = Formats { count: None, first: Format::Text, mixed: Vec::new() };

    /// That of one value.
    #[inline]
    pub fn get(&self, index: usize) -> Format {
        self.mixed.get(index).copied().unwrap_or(self.first)
    }
}
