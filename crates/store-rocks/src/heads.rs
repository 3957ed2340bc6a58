//! The first bytes of keys, as numbers that are in the keys' order, so that a search seldom looks at a key.

pub type Head = u128;

/// A shorter key is filled up with zeros.
#[inline]
pub fn head_of(key: &[u8]) -> Head {
    let mut head = [0; size_of::<Head>()];
    let length = key.len().min(head.len());
    head[..length].copy_from_slice(&key[..length]);
    Head::from_be_bytes(head)
}

/// As `partition_point`. It looks at seven heads at a time, and so waits for memory a third as often.
#[inline]
pub fn count_while(heads: &[Head], holds: impl Fn(Head) -> bool) -> usize {
    const WAYS: usize = 8;
    let (mut passed, mut rest) = (0, heads);
    while rest.len() > WAYS {
        let step = rest.len() / WAYS;
        let steps = (1..WAYS).filter(|nth| holds(rest[nth * step - 1])).count();
        passed += steps * step;
        rest = &rest[steps * step..];
        rest = if steps + 1 < WAYS { &rest[..step] } else { rest };
    }
    passed + rest.iter().filter(|&&head| holds(head)).count()
}

#[test]
fn every_place_is_found() {
    for length in 0..200 {
        let heads = Vec::from_iter(0..length);
        (0..=length).for_each(|at| assert_eq!(count_while(&heads, |it| it < at), at as usize));
    }
}
