//! Compresses the values of a large segment one by one, with FSST: a byte stands for one of 255 strings of up to eight bytes.
//!
//! So a lookup decodes only the rows that it reads, and needs 2 KB of symbols for that. Encoding needs far larger tables, which are kept
//! only for the load. A value that is written afterwards stays as it is, behind a mark.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The byte after this stands for itself.
const ESCAPE: u8 = fsst::ESCAPE_CODE;
/// The rest of a value that starts with this is not compressed.
const MARK: &[u8] = &[ESCAPE, ESCAPE];
/// Nor is a longer one.
const MAX_VALUE_BYTES: usize = 16 << 10;
/// Symbols are chosen from so much, and from no less than the second.
pub const SAMPLE_BYTES: usize = 32 << 10;
const LEAST_SAMPLE_BYTES: usize = 256;
/// They must save a quarter of that, and so many bytes of the usual value.
const LEAST_SAVED_BYTES: usize = 6;

/// The string that each code stands for, and its length.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct Symbols {
    strings: Box<[[u8; 8]]>,
    lengths: Box<[u8]>,
}

impl Symbols {
    pub fn bytes(&self) -> usize {
        size_of::<Symbols>() + size_of_val(&*self.strings) + self.lengths.len()
    }

    /// How a `value` is stored without compressing it.
    pub fn plain(value: &[u8]) -> Vec<u8> {
        [MARK, value].concat()
    }

    /// The value that is `stored`.
    #[inline]
    pub fn decode<'a>(&self, stored: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        if let Some(value) = stored.strip_prefix(MARK) {
            return value;
        }
        if buffer.len() < 8 * stored.len() {
            buffer.resize(8 * stored.len(), 0);
        }
        let (mut codes, mut len) = (stored.iter(), 0);
        while let Some(&code) = codes.next() {
            if code == ESCAPE {
                buffer[len] = *codes.next().expect("a byte follows");
                len += 1;
            } else {
                buffer[len..len + 8].copy_from_slice(&self.strings[usize::from(code)]);
                len += usize::from(self.lengths[usize::from(code)]);
            }
        }
        &buffer[..len]
    }
}

pub struct Encoder(Box<fsst::Compressor>);

impl Encoder {
    /// One for values like those of `sample`, if that pays.
    pub fn for_sample(sample: &[Vec<u8>]) -> Option<Encoder> {
        let sample = sample.iter().filter(|it| (1..=MAX_VALUE_BYTES).contains(&it.len()));
        let sample = Vec::from_iter(sample.map(Vec::as_slice));
        let bytes = sample.iter().map(|value| value.len()).sum::<usize>();
        (bytes >= LEAST_SAMPLE_BYTES.max(2 * LEAST_SAVED_BYTES * sample.len())).then_some(())?;
        let encoder = Encoder(Box::new(fsst::Compressor::train(&sample)));
        let left = sample.iter().map(|value| encoder.encode(value).len()).sum::<usize>();
        (left + (bytes / 4).max(LEAST_SAVED_BYTES * sample.len()) <= bytes).then_some(encoder)
    }

    pub fn symbols(&self) -> Arc<Symbols> {
        let strings = self.0.symbol_table().iter().map(|it| it.to_u64().to_le_bytes()).collect();
        Arc::new(Symbols { strings, lengths: self.0.symbol_lengths().into() })
    }

    #[inline]
    pub fn encode(&self, value: &[u8]) -> Vec<u8> {
        let codes = (value.len() <= MAX_VALUE_BYTES).then(|| self.0.compress(value));
        let codes = codes.filter(|it| it.len() <= value.len() && !it.starts_with(MARK));
        codes.unwrap_or_else(|| Symbols::plain(value))
    }
}

#[test]
fn any_value_comes_back_and_those_like_the_sample_shrink() {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    let random = &mut StdRng::seed_from_u64(0);
    let words: [&[u8]; 6] = [b"alpha ", b"a longer string ", b"\0\0\0", b"\0", b"7", b"\xfe\x01"];
    let text = |random: &mut StdRng, count| {
        (0..count).flat_map(|_| *words.choose(random).unwrap()).copied().collect::<Vec<u8>>()
    };
    let sample = Vec::from_iter((0..500).map(|_| text(random, 10)));
    let encoder = Encoder::for_sample(&sample).unwrap();
    let (symbols, mut buffer) = (encoder.symbols(), Vec::new());
    let noise = |random: &mut StdRng, len| Vec::<u8>::from_iter((0..len).map(|_| random.random()));
    for count in (0..2000).map(|round| round % 40).chain([5000]) {
        let (like, unlike) = (text(random, count), noise(random, count % 5));
        assert!(!(20..40).contains(&count) || encoder.encode(&like).len() < like.len() / 2);
        for value in [[&unlike[..], &like], [&like, &unlike], [&[ESCAPE], &like], [MARK, &like]] {
            let value = value.concat();
            assert_eq!(symbols.decode(&encoder.encode(&value), &mut buffer), value);
            assert_eq!(symbols.decode(&Symbols::plain(&value), &mut buffer), value);
        }
    }
    assert!(Encoder::for_sample(&Vec::from_iter((0..500).map(|_| noise(random, 60)))).is_none());
}
