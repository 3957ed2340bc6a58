//! Mutates SQL a token at a time, which leaves far more of it parsable than changing bytes does.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::samples;

#[rustfmt::skip]
const NUMBERS: [&str; 14] = [
    "0", "1", "-1", "2", "64", "1000", "32768", "2147483647", "(-2147483648)", "9223372036854775807",
    "(-9223372036854775808)", "0.5", "1e300", "NULL",
];

/// Words, numbers, strings and runs of operator characters, without the space between them.
pub fn split(text: &str) -> Vec<&str> {
    let is_word = |c: char| c.is_alphanumeric() || matches!(c, '_' | '$' | '"');
    let is_operator = |c: char| "+-*/<>=~!@#%^&|?:".contains(c);
    let (mut tokens, mut rest) = (Vec::new(), text.trim_start());
    while let Some(first) = rest.chars().next() {
        let end = match first {
            '\'' => rest[1..].find('\'').map(|end| end + 2),
            '0'..='9' => rest.find(|c| !is_word(c) && c != '.'),
            _ if is_word(first) => rest.find(|c| !is_word(c)),
            _ if is_operator(first) => rest.find(|c| !is_operator(c)),
            _ => Some(first.len_utf8()),
        };
        let (token, tail) = rest.split_at(end.unwrap_or(rest.len()));
        tokens.push(token);
        rest = tail.trim_start();
    }
    tokens
}

/// `text` with one change, for which it may borrow from `donor`.
pub fn mutate(text: &str, donor: &str, random: &mut StdRng) -> Option<String> {
    let (mut tokens, donor) = (split(text), split(donor));
    if tokens.is_empty() || donor.is_empty() {
        return None;
    }
    let at = random.random_range(0..tokens.len());
    let own = at..at + phrase(&tokens[at..], random).len();
    let literal;
    match random.random_range(0..10) {
        0 => drop(tokens.drain(own)),
        1 => {
            let repeated = tokens[own].repeat(*[1, 1, 2, 40].choose(random)?);
            tokens.splice(at..at, repeated);
        }
        2 => tokens.extend([";"].into_iter().chain(donor)),
        3..=5 => {
            let like = Vec::from_iter((0..donor.len()).filter(|&n| donor[n] == tokens[at]));
            let from = like.choose(random).copied();
            let from = from.unwrap_or_else(|| random.random_range(0..donor.len()));
            let replaced = if random.random() { own } else { at..at };
            tokens.splice(replaced, phrase(&donor[from..], random).iter().copied());
        }
        6 | 7 => {
            let pool = if random.random() { &donor } else { &tokens };
            let like: Vec<_> =
                pool.iter().filter(|other| kind(other) == kind(tokens[at])).collect();
            tokens[at] = **like.choose(random)?;
        }
        _ => {
            let is_constant = |&n: &usize| matches!(kind(tokens[n]), '0' | '\'');
            let at = *Vec::from_iter((0..tokens.len()).filter(is_constant)).choose(random)?;
            let cast = samples::SAMPLES.iter().find(|(name, _)| tokens.get(at + 2) == Some(name));
            let (name, values) = cast.or(samples::SAMPLES.choose(random))?;
            literal = match (kind(tokens[at]), random.random_range(0..4)) {
                (_, 0) => format!("'{}'::{name}", values.choose(random)?),
                ('0', _) => NUMBERS.choose(random)?.to_string(),
                _ => format!("'{}'", values.choose(random)?),
            };
            tokens[at] = &literal;
        }
    }
    Some(tokens.join(" "))
}

/// One character for all tokens that may stand in each other's place.
fn kind(token: &str) -> char {
    match token.chars().next().unwrap_or(' ') {
        '0'..='9' => '0',
        'A'..='Z' => 'A',
        'a'..='z' | '"' => 'a',
        first @ ('\'' | '(' | ')' | ',' | '.' | ';' | '[' | ']' | ':') => first,
        _ => '+',
    }
}

/// A start of `tokens` whose parentheses are balanced. It tends to end before a keyword or a comma.
fn phrase<'a, 'b>(tokens: &'a [&'b str], random: &mut StdRng) -> &'a [&'b str] {
    let mut depth = 0;
    for (nth, &token) in tokens.iter().enumerate() {
        let may_end = nth > 0 && depth == 0 && matches!(kind(token), 'A' | ',' | '+');
        depth += i32::from(token == "(") - i32::from(token == ")");
        if depth < 0 || may_end && random.random() {
            return &tokens[..nth];
        }
    }
    tokens
}
