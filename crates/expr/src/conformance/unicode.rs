//! The cases and classes of characters, and the edges of words.

use super::calls::text;
use super::cases::compare;

/// Each version of Unicode adds characters, so these are from blocks that have long been complete.
#[test]
fn cases_and_classes_agree() {
    let blocks = [
        '\u{1}'..='\u{17f}',
        'Ǆ'..='ǲ',
        'Ά'..='ӿ',
        '؟'..='٩',
        'ᾀ'..='\u{2064}',
        'Ⅰ'..='ⅿ',
        '\u{3000}'..='ん',
        '😀'..='😏',
    ];
    let chars = Vec::from_iter(blocks.into_iter().flatten());
    let classes =
        "alnum alpha ascii blank cntrl digit graph lower print punct space upper xdigit word";
    let classes = classes.split(' ').map(|class| format!("[[:{class}:]]"));
    let others = [r"\w", r"\S", "(?i)[à-öα-ω]", "(?i)Ж"].map(String::from);
    let patterns = Vec::from_iter(classes.chain(others));
    compare(|cases| {
        for part in chars.chunks(16).map(|part| text(String::from_iter(part))) {
            for name in ["lower", "upper", "initcap"] {
                cases.call(name, std::slice::from_ref(&part));
            }
            for pattern in &patterns {
                let rest = [pattern.as_str(), "_", "g"].map(|it| text(it.into()));
                cases.call("regexp_replace", &[std::slice::from_ref(&part), &rest].concat());
            }
        }
    });
}

/// Combining marks, joiners and connectors are no part of a word, and a match never starts inside a character.
#[test]
fn edges_of_words_agree() {
    const EDGES: &str = r"\y¦\y¦\m¦\M¦\Y¦¦¦";
    compare(|cases| {
        for _ in 0..1500 {
            let letters =
                cases.pick(&["a¦b¦ab¦ ¦ ¦_¦-", "a¦b¦ ¦—¦😀", "a¦b¦é¦é¦ ¦ ¦\u{301}¦\u{200d}¦‿¦²¦٣"]);
            let subject = Vec::from_iter((0..cases.between(0, 7)).map(|_| cases.word(letters)));
            let is_greedy = !cases.one_in(5);
            let atoms = match is_greedy {
                false => r"a¦é¦.¦\w¦(.+?)¦(\w*?)¦(\W??)",
                true => {
                    r"a¦é¦.¦\w¦(.*)¦(\w+)¦(\W*)¦(a|ab)¦(a|aé|é)¦(.|..)¦(.\y|..)¦(\m\w+ ?)¦(?:a|.\Y)"
                }
            };
            let mut pattern = cases.word(EDGES);
            for _ in 0..cases.between(0, 3) {
                pattern += &cases.word(atoms);
                if is_greedy && cases.one_in(3) {
                    pattern += &cases.word("?¦*¦+¦{2}");
                }
                pattern += &cases.word(EDGES);
            }
            let operands =
                [&subject.concat(), &pattern, r"<\&|\1|\2>", "g"].map(|it| text(it.into()));
            for name in ["~", "regexp_match", "substring", "regexp_split_to_array"] {
                cases.call(name, &operands[..2]);
            }
            cases.call("regexp_replace", &operands);
        }
    });
}
