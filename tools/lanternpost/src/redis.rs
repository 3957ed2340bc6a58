//! The little of Redis's protocol that a cache needs. Its values are PostgreSQL's replies, as they came.

use bytes::BytesMut;

pub(crate) fn write_command(words: &[&[u8]], out: &mut BytesMut) {
    let mut digits = itoa::Buffer::new();
    let mut put = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
    put(&[b"*", digits.format(words.len()).as_bytes(), b"\r\n"]);
    for word in words {
        put(&[b"$", digits.format(word.len()).as_bytes(), b"\r\n", word, b"\r\n"]);
    }
}

/// The first reply's length and value, if all of it is there. Any reply but a value gives none.
pub(crate) fn first_reply(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let start = bytes.iter().position(|&byte| byte == b'\n')? + 1;
    let digits = bytes[..start].strip_prefix(b"$").and_then(|rest| str::from_utf8(rest).ok());
    match digits.and_then(|digits| digits.trim_end().parse::<usize>().ok()) {
        Some(length) => {
            Some((start + length + 2, &bytes.get(start..start + length + 2)?[..length]))
        }
        None => Some((start, &[])),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_taken_only_when_it_is_whole() {
        let replies = b"$3\r\na\nb\r\n$-1\r\n";
        assert!((0..9).all(|length| first_reply(&replies[..length]).is_none()));
        assert_eq!(first_reply(replies), Some((9, &b"a\nb"[..])));
        assert_eq!(first_reply(&replies[9..]), Some((5, &b""[..])));
    }
}
