//! A check keeps the zone that it was made in, for which SQL has no clause. A dump says it in a comment.

use std::collections::BTreeMap;

use pg_query::protobuf::Token;
use weir_types::Result;
use weir_types::datetime::Zone;

use crate::system::definitions::ZONE_COMMENT;

/// The zone of each `CONSTRAINT name CHECK (` in `statement` that such a comment follows, by that name as SQL.
pub(super) fn of_checks(statement: &str) -> Result<BTreeMap<String, Zone>> {
    let tokens = statement.contains(ZONE_COMMENT).then(|| pg_query::scan_tokens(statement).ok());
    let mut zones = BTreeMap::new();
    for run in tokens.flatten().unwrap_or_default().windows(4) {
        let word = |nth: usize| &statement[run[nth].start as usize..run[nth].end as usize];
        if run[1].token() == Token::Check
            && let Some(zone) =
                word(3).strip_prefix(ZONE_COMMENT).and_then(|it| it.strip_suffix(" */"))
        {
            zones.insert(word(0).to_owned(), Zone::of_session(zone)?);
        }
    }
    Ok(zones)
}
