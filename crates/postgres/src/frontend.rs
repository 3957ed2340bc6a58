//! What clients send: frames, and the messages inside them.
//!
//! Messages borrow from their frame, so decoding allocates nothing. A body that is short, has bytes
//! left over or is not UTF-8 where it should be is an error, and never a panic or a repaired string.

use bytes::{BufMut, BytesMut};
use weir_session::{Format, Formats};
use weir_types::{Error, Result, SqlState, utf8};

/// About what it costs to make values of a byte that a client has sent.
pub(crate) const BYTE_FUEL: u64 = 32;

/// The longest message of COPY data, as in PostgreSQL.
const COPY_FRAME_BYTES: usize = (1 << 30) - 2;
/// A longer one than this is never held whole.
const WHOLE_COPY_FRAME_BYTES: usize = 1 << 20;
/// The longest statement or set of parameters.
const LARGE_FRAME_BYTES: usize = 64 << 20;
/// The longest message of any other kind.
const SMALL_FRAME_BYTES: usize = 10_000;
/// A frame starts with its tag and its length.
const HEADER_BYTES: usize = 5;

pub(crate) fn violation(message: impl Into<String>) -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, message.into())
}

/// The length of the frame that `input` starts with, once all of it is there.
///
/// After an error the next frame cannot be found, so the connection must end.
#[inline]
pub(crate) fn frame_length(input: &[u8]) -> Result<Option<usize>> {
    Ok(announced_length(input)?.filter(|&length| input.len() >= length))
}

/// Like [`frame_length`], as soon as the frame's header is there.
#[inline]
pub(crate) fn announced_length(input: &[u8]) -> Result<Option<usize>> {
    let Some(&[tag, a, b, c, d]) = input.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let limit = match tag {
        b'Q' | b'P' | b'B' | b'F' => LARGE_FRAME_BYTES,
        b'd' => COPY_FRAME_BYTES,
        b'D' | b'E' | b'C' | b'H' | b'S' | b'X' | b'c' | b'f' => SMALL_FRAME_BYTES,
        _ => return Err(violation(format!("invalid frontend message type {tag}"))),
    };
    let length = u32::from_be_bytes([a, b, c, d]) as usize;
    if !(4..=limit).contains(&length) {
        return Err(violation("invalid message length").with_detail(format!(
            "A message of this type has from 4 to {limit} bytes, not {length}."
        )));
    }
    Ok(Some(length + 1))
}

/// If `input` is the start of a long CopyData, takes it as a frame of its own, and leaves the header of one that has the
/// rest. Where such messages end means nothing to a COPY.
pub(crate) fn split_copy_data(input: &mut BytesMut) -> Option<BytesMut> {
    let length = announced_length(input).ok()??;
    if input[0] != b'd' || length <= WHOLE_COPY_FRAME_BYTES.max(input.len()) {
        return None;
    }
    let mut piece = input.split();
    let [own, rest] = [piece.len(), length - piece.len() + HEADER_BYTES].map(|it| it as u32 - 1);
    piece[1..HEADER_BYTES].copy_from_slice(&own.to_be_bytes());
    input.put_u8(b'd');
    input.put_u32(rest);
    Some(piece)
}

/// The messages that have arrived whole and sound at the start of `input`.
pub(crate) fn arrived(mut input: &[u8]) -> impl Iterator<Item = Message<'_>> + Clone {
    std::iter::from_fn(move || {
        let (frame, rest) = input.split_at(frame_length(input).ok()??);
        input = rest;
        Message::decode(frame).ok()
    })
}

/// A message from a client that has started up.
pub(crate) enum Message<'a> {
    Query(&'a str),
    Parse { name: &'a str, text: &'a str, type_oids: Vec<u32> },
    Bind(Bind<'a>),
    Describe(Target<'a>),
    Execute { portal: &'a str, max_rows: Option<usize> },
    Close(Target<'a>),
    Flush,
    Sync,
    Terminate,
    FunctionCall,
    CopyData(&'a [u8]),
    CopyDone,
    CopyFail(&'a str),
}

/// What Describe and Close act on.
#[derive(Clone, Copy)]
pub(crate) enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

impl<'a> Message<'a> {
    /// Decodes a frame that [`frame_length`] has measured.
    pub(crate) fn decode(frame: &'a [u8]) -> Result<Self> {
        let mut body = Fields(&frame[HEADER_BYTES..]);
        let message = match frame[0] {
            b'Q' => Message::Query(body.string()?),
            b'P' => Message::Parse {
                name: body.string()?,
                text: body.string()?,
                type_oids: body.array::<4>()?.iter().copied().map(u32::from_be_bytes).collect(),
            },
            b'B' => Message::Bind(Bind::decode(&mut body)?),
            b'D' => Message::Describe(body.target()?),
            b'E' => Message::Execute {
                portal: body.string()?,
                max_rows: usize::try_from(body.i32()?).ok().filter(|&rows| rows > 0),
            },
            b'C' => Message::Close(body.target()?),
            b'H' => Message::Flush,
            b'S' => Message::Sync,
            b'X' => Message::Terminate,
            b'F' => return Ok(Message::FunctionCall),
            b'd' => return Ok(Message::CopyData(body.0)),
            b'c' => Message::CopyDone,
            b'f' => Message::CopyFail(body.string()?),
            tag => unreachable!("tag {tag} passed framing"),
        };
        body.finish()?;
        Ok(message)
    }
}

/// Parameter values for a statement, and the formats in which its results are wanted.
pub(crate) struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    pub parameter_formats: Formats,
    pub parameter_count: usize,
    parameters: Fields<'a>,
    pub result_formats: Formats,
}

impl<'a> Bind<'a> {
    /// Decodes a frame that has this message's tag.
    #[inline]
    pub(crate) fn of_frame(frame: &'a [u8]) -> Result<Self> {
        let mut body = Fields(&frame[HEADER_BYTES..]);
        let bind = Bind::decode(&mut body)?;
        body.finish().map(|()| bind)
    }

    #[inline]
    fn decode(body: &mut Fields<'a>) -> Result<Self> {
        let (portal, statement) = (body.string()?, body.string()?);
        let parameter_formats = decode_formats(body)?;
        let parameter_count = body.count()?;
        let parameters = *body;
        for _ in 0..parameter_count {
            body.nullable()?;
        }
        let result_formats = decode_formats(body)?;
        Ok(Bind {
            portal,
            statement,
            parameter_formats,
            parameter_count,
            parameters,
            result_formats,
        })
    }

    /// Each parameter's bytes; `None` is NULL.
    pub(crate) fn parameters(&self) -> impl Iterator<Item = Option<&'a [u8]>> {
        let mut fields = self.parameters;
        (0..self.parameter_count).map(move |_| fields.nullable().expect("checked when decoded"))
    }
}

#[inline]
fn decode_formats(body: &mut Fields) -> Result<Formats> {
    let format = |code: &[u8; 2]| match i16::from_be_bytes(*code) {
        0 => Ok(Format::Text),
        1 => Ok(Format::Binary),
        code => Err(Error::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("unsupported format code: {code}"),
        )),
    };
    let codes = body.array::<2>()?;
    let Some(first) = codes.first() else { return Ok(Formats::TEXT) };
    let uniform = codes.iter().all(|code| code == first);
    Ok(Formats {
        count: (codes.len() > 1).then_some(codes.len()),
        first: format(first)?,
        mixed: if uniform {
            Vec::new()
        } else {
            codes.iter().map(format).collect::<Result<_>>()?
        },
    })
}

/// Checks that `formats` suit `count` values, of the kind named.
#[inline]
pub(crate) fn check_formats(formats: &Formats, count: usize, kind: &str) -> Result<()> {
    match formats.count {
        Some(given) if given != count => {
            Err(violation(format!("bind message has {given} formats for {count} {kind}")))
        }
        _ => Ok(()),
    }
}

/// The part of a message's body that is still to be read.
#[derive(Clone, Copy)]
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    #[inline]
    fn bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(|| violation("insufficient data left in message"))
    }

    #[inline]
    fn chunk<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.bytes(N)?.try_into().expect("N bytes were taken"))
    }

    #[inline]
    pub(crate) fn i32(&mut self) -> Result<i32> {
        self.chunk().map(i32::from_be_bytes)
    }

    #[inline]
    fn count(&mut self) -> Result<usize> {
        Ok(u16::from_be_bytes(self.chunk()?).into())
    }

    #[inline]
    fn array<const N: usize>(&mut self) -> Result<&'a [[u8; N]]> {
        let count = self.count()?;
        Ok(self.bytes(count * N)?.as_chunks().0)
    }

    #[inline]
    fn nullable(&mut self) -> Result<Option<&'a [u8]>> {
        match self.i32()? {
            -1 => Ok(None),
            length => self.bytes(length as u32 as usize).map(Some),
        }
    }

    #[inline]
    pub(crate) fn string(&mut self) -> Result<&'a str> {
        let end = self.0.iter().position(|&byte| byte == 0);
        let end = end.ok_or_else(|| violation("invalid string in message"))?;
        let text = &self.bytes(end + 1)?[..end];
        if text.is_empty() { Ok("") } else { utf8(text) }
    }

    fn target(&mut self) -> Result<Target<'a>> {
        match self.chunk()? {
            [b'S'] => Ok(Target::Statement(self.string()?)),
            [b'P'] => Ok(Target::Portal(self.string()?)),
            [kind] => Err(violation(format!("invalid message subtype {kind}"))),
        }
    }

    pub(crate) fn finish(self) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { Err(violation("invalid message format")) }
    }
}
