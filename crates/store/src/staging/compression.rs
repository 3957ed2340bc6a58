//! A load's chunks are compressed once, by its gateway. Each replica's engine would otherwise do that when it flushes them,
//! and again at each compaction. It passes quickly over what cannot be compressed further.

use std::borrow::Cow;

use crate::engine::EngineError;

/// What a compressed chunk starts with. Any other starts with the length of a key, and no key is empty.
const MARK: u8 = 0;
/// A longer chunk has a large row, and there may be no memory for another copy of that.
const MAX_BYTES: usize = 256 << 10;

pub fn compress(chunk: Vec<u8>) -> Vec<u8> {
    let compressed = (chunk.len() <= MAX_BYTES).then(|| lz4_flex::compress_prepend_size(&chunk));
    compressed.filter(|it| it.len() < chunk.len()).map_or(chunk, |it| [&[MARK], &it[..]].concat())
}

pub fn decompress(stored: &[u8]) -> Result<Cow<'_, [u8]>, EngineError> {
    let [MARK, compressed @ ..] = stored else { return Ok(stored.into()) };
    let sized =
        lz4_flex::block::uncompressed_size(compressed).ok().filter(|(size, _)| *size <= MAX_BYTES);
    let chunk = sized.and_then(|(size, rest)| lz4_flex::decompress(rest, size).ok());
    chunk.map(Cow::Owned).ok_or_else(|| EngineError::Corrupt("a staged chunk is unreadable".into()))
}

#[test]
fn every_chunk_comes_back_and_a_garbled_one_is_damage() {
    for (length, shrinks) in [(0, false), (1000, true), (MAX_BYTES, false)] {
        let mut chunk = Vec::new();
        crate::chunks::push(&mut chunk, &[MARK], &vec![MARK; length]);
        let stored = compress(chunk.clone());
        assert_eq!(stored.len() < chunk.len(), shrinks);
        assert_eq!(decompress(&stored).unwrap(), chunk);
        assert_eq!(decompress(&stored[..2]).is_err(), shrinks);
    }
}
