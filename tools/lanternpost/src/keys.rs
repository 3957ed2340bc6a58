//! Which keys are read and written. Both draw from here, so writes land on the keys being read.
//!
//! One draw in twenty is the global hot key. The rest follow Zipf's law with exponent 1 over all keys,
//! and the ranks move as news does: new keys keep entering at the top, and push all others down.

use std::time::Duration;

use rand::Rng;

use crate::site::{HOT_ID, SHUFFLE, Site};
use crate::tables::{LARGE_TABLES, Table};

const HOT_KEY_SHARE: f64 = 0.05;

/// What a key identifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Domain {
    Story,
    Account,
    Topic,
    /// A row of one of the [`LARGE_TABLES`].
    Table(usize),
}

impl Domain {
    /// What a key column identifies, going by its name. All kinds of people are accounts.
    pub(crate) fn of_column(column: &str) -> Domain {
        match column.trim_end_matches("_id") {
            // A story's first comment has the story's id.
            "story" | "comment" | "parent" => Domain::Story,
            "topic" => Domain::Topic,
            stem => {
                let plural =
                    stem.strip_suffix('y').map_or(format!("{stem}s"), |s| format!("{s}ies"));
                Table::find(&plural).map_or(Domain::Account, Domain::Table)
            }
        }
    }

    /// How many keys there are at the start.
    pub(crate) fn count(self, site: &Site) -> u64 {
        match self {
            Domain::Story => site.stories,
            Domain::Account => site.accounts,
            Domain::Topic => site.topics,
            Domain::Table(index) => LARGE_TABLES[index].initial_rows(site),
        }
    }

    /// A key, when the load has been running for `age`.
    pub(crate) fn draw(self, site: &Site, age: Duration, rng: &mut impl Rng) -> u64 {
        if rng.random_bool(HOT_KEY_SHARE) {
            return HOT_ID;
        }
        let count = self.count(site);
        // Rank k comes with probability ln(1 + 1/k) / ln(count + 1), which is nearly 1/k, scaled.
        let rank = (((count + 1) as f64).powf(rng.random()) as u64).min(count);
        let newest = (age.as_secs_f64() * site.new_keys_per_s) as u64;
        (newest + count - rank) % count * SHUFFLE % count + 1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    /// Keys with their counts in 200,000 draws, the most frequent first.
    fn popular(age_s: u64) -> Vec<(u64, u32)> {
        let (site, mut rng) = (Site::new(1, 10.0).unwrap(), SmallRng::seed_from_u64(1));
        let mut counts = BTreeMap::new();
        for _ in 0..200_000 {
            let key = Domain::Story.draw(&site, Duration::from_secs(age_s), &mut rng);
            *counts.entry(key).or_default() += 1;
        }
        let mut counts: Vec<(u64, u32)> = counts.into_iter().collect();
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        counts
    }

    #[test]
    fn keys_are_skewed_and_all_but_one_of_the_hottest_move() {
        let (early, late) = (popular(0), popular(30));
        assert!((7..14).contains(&(early[10].1 / early[100].1)), "not Zipf's law");
        let stays = |key: &u64| late[..20].iter().any(|(hot, _)| hot == key);
        let stayed: Vec<_> = early[..20].iter().map(|&(key, _)| key).filter(stays).collect();
        assert_eq!(stayed, [HOT_ID]);
    }
}
