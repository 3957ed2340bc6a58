//! Which workers a voter can get its lost entries from. It does no I/O.
//!
//! Workers offer [extents](Extent). One continues another only if both have the same stamp, which names one history. So a chain
//! has no gap, and no entry of a history that was given up, however long the copy of that may be.

use std::cmp::Reverse;

use weir_cluster::Stamp;
use weir_net::Address;

use crate::log_copy::Extent;

/// Consecutive entries of one history, and who has them.
#[derive(Clone, Debug, PartialEq)]
pub struct Chain {
    /// The part of the voter's own log that leads up to them. With none, the log has to start anew.
    pub own: Option<Extent>,
    /// Oldest first, and at least one.
    pub links: Vec<(Address, Extent)>,
}

impl Chain {
    /// The chains that end beyond the `own` log, the most up to date first. None of them has the end of another.
    pub fn all(offers: &[(&Address, &Extent)], own: Option<&Extent>) -> Vec<Chain> {
        let ahead = offers.iter().filter(|(_, it)| Some(it.end()) > own.map(Extent::end));
        let mut tops = Vec::from_iter(ahead);
        tops.sort_by_key(|(_, it)| (Reverse(it.end()), it.start()));
        let mut chains = Vec::<Chain>::new();
        for &top in tops {
            if !chains.iter().any(|chain| chain.has(top.1.end())) {
                chains.push(Self::ending_with(top, offers, own));
            }
        }
        // A log cannot start anew from before its own base.
        chains.retain(|it| it.own.is_some() || Some(it.start()) > own.map(Extent::start));
        chains
    }

    /// It reaches back to the `own` log, or else as far as it can.
    fn ending_with(
        top: (&Address, &Extent),
        offers: &[(&Address, &Extent)],
        own: Option<&Extent>,
    ) -> Chain {
        let (mut chain, mut next) = (Chain { own: None, links: Vec::new() }, Some(top));
        let mut end = top.1.end();
        while let Some((worker, extent)) = next {
            let extent = extent.between(extent.start(), end);
            if let Some((own, join)) = own.and_then(|own| Some((own, own.last_common(&extent)?))) {
                chain.own = Some(own.between(own.start(), join));
                chain.links.insert(0, (worker.clone(), extent.between(join, end)));
                break;
            }
            end = extent.start();
            chain.links.insert(0, (worker.clone(), extent));
            let earlier = offers.iter().filter(|(_, it)| it.has(end) && it.start() < end);
            next = earlier.min_by_key(|(_, it)| it.start()).copied();
        }
        chain
    }

    /// The entry before the first that workers have to give.
    pub fn start(&self) -> Stamp {
        self.links[0].1.start()
    }

    /// Where the log will start.
    pub fn cut(&self) -> Stamp {
        self.own.as_ref().map_or(self.start(), Extent::start)
    }

    /// The worker that has its last entry.
    pub fn source(&self) -> &Address {
        &self.links[self.links.len() - 1].0
    }

    /// Whether the log will have `stamp`, or start from it.
    pub fn has(&self, stamp: Stamp) -> bool {
        let mut extents = self.own.iter().chain(self.links.iter().map(|(_, extent)| extent));
        extents.any(|extent| extent.has(stamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log_copy::extent::tests::extent;

    /// The links of a chain: the number of each offer, and the positions that are taken from it.
    type Links = Vec<(usize, u64, u64)>;

    fn chains(offers: &[Extent], own: Option<Extent>) -> Vec<(bool, Links)> {
        let workers = Vec::from_iter((0..offers.len()).map(|n| Address::from(n.to_string())));
        let describe = |(worker, it): &(Address, Extent)| {
            (worker.as_str().parse().unwrap(), it.start().position.0, it.end().position.0)
        };
        let chains = Chain::all(&Vec::from_iter(workers.iter().zip(offers)), own.as_ref());
        chains
            .iter()
            .map(|it| (it.own.is_some(), it.links.iter().map(describe).collect()))
            .collect()
    }

    #[test]
    fn copies_that_overlap_make_one_chain_and_a_gap_makes_two() {
        let offers = [extent(10, 50, &[]), extent(20, 60, &[]), extent(60, 90, &[])];
        let whole = vec![(0, 10, 20), (1, 20, 60), (2, 60, 90)];
        assert_eq!(chains(&offers, None), [(false, whole.clone())]);
        assert_eq!(chains(&offers, Some(extent(0, 5, &[]))), [(false, whole)]);
        let rest = vec![(1, 30, 60), (2, 60, 90)];
        assert_eq!(chains(&offers, Some(extent(0, 30, &[]))), [(true, rest)]);
        assert_eq!(chains(&offers, Some(extent(0, 90, &[]))), []);

        let apart = [extent(10, 50, &[]), extent(51, 90, &[])];
        assert_eq!(chains(&apart, None), [(false, vec![(1, 51, 90)]), (false, vec![(0, 10, 50)])]);
    }

    #[test]
    fn the_longest_copy_comes_last_if_its_history_was_given_up() {
        let offers = [extent(10, 900, &[(1, 1)]), extent(60, 70, &[(1, 1), (5, 50)])];
        assert_eq!(
            chains(&offers, None),
            [(false, vec![(1, 60, 70)]), (false, vec![(0, 10, 900)])]
        );
        assert_eq!(chains(&offers, Some(extent(0, 55, &[(1, 1), (5, 50)]))).len(), 1);
    }

    #[test]
    fn the_own_log_is_kept_up_to_where_it_differs() {
        let offers = [extent(10, 70, &[(1, 1), (5, 50)])];
        assert_eq!(chains(&offers, Some(extent(0, 80, &[(1, 1)]))), [(true, vec![(0, 49, 70)])]);
        assert_eq!(chains(&offers, Some(extent(60, 80, &[(1, 1)]))), []);
    }
}
