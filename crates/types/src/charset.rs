//! The encodings that files may be in, by PostgreSQL's names. All text within Weir is UTF-8.
//!
//! An encoding is always stated, and never guessed. A byte order mark is a character like any other.

use std::borrow::Cow;

use encoding_rs::{Decoder, DecoderResult, Encoding, mem};

use crate::{Error, Result, SqlState, utf8};

/// Each encoding's name in PostgreSQL, the library's label for it, and its other names.
#[rustfmt::skip]
static KNOWN: [(&str, &str, &[&str]); 28] = [
    ("UTF8", "utf-8", &["unicode"]),
    ("SQL_ASCII", "utf-8", &[]),
    ("LATIN1", "iso-8859-1", &[]),
    ("LATIN2", "iso-8859-2", &[]),
    ("LATIN3", "iso-8859-3", &[]),
    ("LATIN4", "iso-8859-4", &[]),
    ("LATIN6", "iso-8859-10", &[]),
    ("LATIN7", "iso-8859-13", &[]),
    ("LATIN8", "iso-8859-14", &[]),
    ("LATIN9", "iso-8859-15", &[]),
    ("LATIN10", "iso-8859-16", &[]),
    ("ISO_8859_5", "iso-8859-5", &[]),
    ("ISO_8859_6", "iso-8859-6", &[]),
    ("ISO_8859_7", "iso-8859-7", &[]),
    ("ISO_8859_8", "iso-8859-8", &[]),
    ("KOI8R", "koi8-r", &["koi8"]),
    ("WIN866", "ibm866", &["alt", "windows866"]),
    ("WIN874", "windows-874", &[]),
    ("WIN1250", "windows-1250", &[]),
    ("WIN1251", "windows-1251", &["win"]),
    ("WIN1252", "windows-1252", &[]),
    ("WIN1253", "windows-1253", &[]),
    ("WIN1254", "windows-1254", &[]),
    ("WIN1256", "windows-1256", &[]),
    ("WIN1257", "windows-1257", &[]),
    ("WIN1258", "windows-1258", &["abc", "tcvn", "tcvn5712", "vscii"]),
    ("SJIS", "shift_jis", &["mskanji", "win932", "windows932"]),
    ("GBK", "gbk", &["win936", "windows936"]),
];

/// PostgreSQL's other encodings. The library lacks them, or maps some of their characters otherwise.
#[rustfmt::skip]
const LACKING: [&str; 15] = [
    "big5", "euccn", "eucjis2004", "eucjp", "euckr", "euctw", "gb18030", "iso88599", "johab", "koi8u",
    "latin5", "muleinternal", "shiftjis2004", "uhc", "win1255",
];

/// An encoding of text. The default is UTF-8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charset {
    name: &'static str,
    encoding: &'static Encoding,
}

impl Default for Charset {
    fn default() -> Self {
        Charset { name: KNOWN[0].0, encoding: encoding_rs::UTF_8 }
    }
}

impl Charset {
    /// The encoding with this name, in which only letters and digits count.
    pub fn named(name: &str) -> Result<Charset> {
        let plain =
            |name: &str| name.to_ascii_lowercase().replace(|c: char| !c.is_alphanumeric(), "");
        let wanted = plain(name);
        for (name, label, others) in &KNOWN {
            if [name, label].into_iter().chain(*others).any(|name| plain(name) == wanted) {
                let encoding = Encoding::for_label(label.as_bytes()).expect("the library has it");
                return Ok(Charset { name, encoding });
            }
        }
        if LACKING.contains(&wanted.as_str()) {
            return Err(Error::unsupported(format_args!("the encoding \"{name}\"")));
        }
        let message = format!("\"{name}\" is not a valid encoding name");
        Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
    }

    /// Whether text in it needs no conversion.
    pub fn is_utf8(self) -> bool {
        self.encoding == encoding_rs::UTF_8
    }

    /// The library takes this one's label to mean WIN1252, and has other functions for the real one.
    fn is_latin1(self) -> bool {
        self.name == "LATIN1"
    }

    /// A converter for text that arrives in pieces.
    pub fn transcoder(self) -> Transcoder {
        Transcoder { charset: self, decoder: self.encoding.new_decoder_without_bom_handling() }
    }

    /// The text that `bytes` stand for.
    pub fn decode(self, bytes: &[u8]) -> Result<String> {
        let (text, outcome) = self.transcoder().convert(bytes, true);
        outcome?;
        utf8(text.as_bytes())?;
        Ok(text)
    }

    /// `text` in this encoding.
    pub fn encode(self, text: &str) -> Result<Cow<'_, [u8]>> {
        self.encode_exactly(text).ok_or_else(|| {
            let lacking = text.split_inclusive(|_| true).find(|c| self.encode_exactly(c).is_none());
            let (lacking, name) = (lacking.unwrap_or_default(), self.name);
            let message =
                format!("character \"{lacking}\" has no equivalent in encoding \"{name}\"");
            Error::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
        })
    }

    fn encode_exactly(self, text: &str) -> Option<Cow<'_, [u8]>> {
        if self.is_latin1() {
            return mem::is_str_latin1(text).then(|| mem::encode_latin1_lossy(text));
        }
        let (bytes, _, is_lossy) = self.encoding.encode(text);
        (!is_lossy && self.first_unassigned(text).is_none()).then_some(bytes)
    }

    /// The library reads a byte that a Windows code page leaves unassigned as a control character.
    fn first_unassigned(self, text: &str) -> Option<(usize, char)> {
        let mut chars = self.name.starts_with("WIN").then(|| text.char_indices())?;
        chars.find(|(_, c)| ('\u{80}'..='\u{9f}').contains(c))
    }
}

/// Converts text to UTF-8, a piece at a time. A character may be cut between two pieces.
pub struct Transcoder {
    charset: Charset,
    decoder: Decoder,
}

impl Transcoder {
    /// The text of the next piece, as far as it is valid, and the error that it then has.
    pub fn convert(&mut self, bytes: &[u8], is_last: bool) -> (String, Result<()>) {
        let Charset { name, encoding } = self.charset;
        if self.charset.is_latin1() {
            return (mem::decode_latin1(bytes).into_owned(), Ok(()));
        }
        let room = self.decoder.max_utf8_buffer_length_without_replacement(bytes.len());
        let mut text = String::with_capacity(room.expect("a piece is far smaller than memory"));
        let (outcome, read) =
            self.decoder.decode_to_string_without_replacement(bytes, &mut text, is_last);
        let byte = match (self.charset.first_unassigned(&text), outcome) {
            (Some((at, control)), _) => {
                text.truncate(at);
                Some(control as u8)
            }
            (None, DecoderResult::Malformed(bad, after)) => {
                bytes.get(read.saturating_sub(usize::from(bad + after))).copied()
            }
            (None, DecoderResult::InputEmpty) => return (text, Ok(())),
            (None, DecoderResult::OutputFull) => unreachable!("there is room for the worst case"),
        };
        let byte = byte.map_or("the end of the data".to_owned(), |byte| format!("0x{byte:02x}"));
        let error = if encoding.is_single_byte() {
            let message = format!(
                "character with byte sequence {byte} in encoding \"{name}\" has no equivalent in encoding \"UTF8\""
            );
            Error::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
        } else {
            let message = format!("invalid byte sequence for encoding \"{name}\": {byte}");
            Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
        };
        (text, Err(error))
    }
}
