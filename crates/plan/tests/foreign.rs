//! Which default collations of an upstream let `citext` be compared. A test's PostgreSQL may have no locale of libc but `C`.

use std::sync::Arc;

use weir_plan::{DefaultCollation, Foreign};

fn lacks_citext(is_ascii: bool, lacks_order: bool, lacks_cases: bool) -> bool {
    let mark = Foreign::Collation { lacks_order, lacks_cases, is_default: true, name: "x".into() };
    DefaultCollation { is_ascii, foreign: Some(Arc::new(mark)), ..Default::default() }
        .lacks_citext()
        .is_some()
}

#[test]
fn citext_is_compared_under_a_locale_that_lacks_only_its_order() {
    assert!(!lacks_citext(false, true, false), "libc's en_US.UTF-8");
    assert!(lacks_citext(false, true, true), "ICU's en-US");
    assert!(lacks_citext(true, false, false), "C");
    assert!(lacks_citext(true, true, false), "en_US for the order, and C for the cases");
}
