//! Asks one of RocksDB's Bloom filters whether a file may have a list.

use weir_types::prefetch_value;

const LINE_BYTES: usize = 64;

#[expect(unsafe_code, reason = "RocksDB's C interface does not give its hash")]
pub fn hash(list: &[u8]) -> u64 {
    unsafe extern "C" {
        /// `rocksdb::Hash64(const char*, size_t)`. Its values are part of the format of files.
        #[link_name = "_ZN7rocksdb6Hash64EPKcm"]
        fn hash64(bytes: *const u8, length: usize) -> u64;
    }
    // SAFETY: it is a pure function, which reads just that many bytes.
    unsafe { hash64(list.as_ptr(), list.len()) }
}

/// All the bits of a `hash` are in one line of memory. A filter of any other kind may have anything.
#[inline]
pub fn may_have(filter: &[u8], hash: u64) -> bool {
    let [.., u8::MAX, 0, probes @ 1..=30, 0, 0] = filter else { return true };
    let mut bits = (hash >> u32::BITS) as u32;
    line_of(filter, hash).is_none_or(|line| {
        (0..*probes).all(|_| {
            let bit = bits as usize >> 23;
            bits = bits.wrapping_mul(0x9e37_79b9);
            line[bit / 8] >> (bit % 8) & 1 == 1
        })
    })
}

/// Starts to load what [`may_have`] will read.
#[inline]
pub fn prefetch(filter: &[u8], hash: u64) {
    line_of(filter, hash).inspect(|&line| prefetch_value(line));
    filter.last().inspect(|&kind| prefetch_value(kind));
}

#[inline]
fn line_of(filter: &[u8], hash: u64) -> Option<&[u8; LINE_BYTES]> {
    let lines = filter.as_chunks().0;
    lines.get(((u64::from(hash as u32) * lines.len() as u64) >> u32::BITS) as usize)
}

#[test]
fn a_hash_is_of_its_own_bytes_alone() {
    for length in 0..300 {
        let [a, b] = [1, 2].map(|fill| [vec![fill; 8], vec![7; length], vec![fill; 8]].concat());
        assert_eq!(hash(&a[8..][..length]), hash(&b[8..][..length]));
        assert_ne!(hash(&a[8..][..=length]), hash(&b[8..][..=length]));
    }
}
