//! A model of Weir's serving layer in one process, which compares its design with the alternatives.
//!
//! Its data structures, encodings and work are real, and every design is checked against a recomputation.
//! It has no SQL, sockets or disk: packets and store operations are counted, and cost no more than a
//! B-tree in memory does. It prints a line of tab-separated figures for each run.

mod cluster;
mod feeding;
mod keeping;
mod site;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Once, OnceLock};

use clap::{Parser, Subcommand};
use itertools::{Itertools, iproduct};

use crate::cluster::Cluster;
use crate::keeping::Store;
use crate::site::Site;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Figures = Vec<(&'static str, f64)>;

/// Every combination of the listed values is run.
#[derive(Parser)]
struct Options {
    /// There are four times as many videos.
    #[arg(long, value_delimiter = ',', default_value = "10000,100000")]
    viewers: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "4,50")]
    workers: Vec<usize>,
    #[arg(long, value_delimiter = ',', default_value = "40,4")]
    reads_per_write: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "1,2,3")]
    seeds: Vec<u64>,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    #[command(subcommand)]
    experiment: Experiment,
}

#[derive(Subcommand)]
enum Experiment {
    /// How stored counts and rankings are fed.
    Feeding {
        #[arg(long, value_delimiter = ',', default_value = "none,follow,tree,entry,lean-entry")]
        designs: Vec<feeding::Design>,
        #[arg(long, value_delimiter = ',', default_value = "1,5")]
        rankings: Vec<usize>,
        #[arg(long, default_value_t = 50_000)]
        writes: usize,
    },
    /// How a key is kept between its reads.
    Keeping(Keeping),
}

#[derive(clap::Args)]
struct Keeping {
    #[arg(long, value_delimiter = ',', default_value = "count,ranked,merge,ranked-merge")]
    shapes: Vec<keeping::Shape>,
    #[arg(long, value_delimiter = ',', default_value = "push,pull,check,grace,long-grace,choose")]
    designs: Vec<keeping::Design>,
    #[arg(long, value_delimiter = ',', default_value = "false,true")]
    homes: Vec<bool>,
    /// After how many patches with no read a cell is dropped.
    #[arg(long, value_delimiter = ',', default_value = "48")]
    most_unread: Vec<u32>,
    /// Whether a ranking's rows have their titles.
    #[arg(long)]
    copy_titles: bool,
    /// The length of a run on the log's clock. The last quarter is measured.
    #[arg(long, default_value_t = 12.0)]
    seconds: f64,
    /// How many of the workers are run.
    #[arg(long, default_value_t = 4)]
    sample: usize,
}

/// Runs every job, and prints its settings, which are under `names`, and its figures.
fn run_all<J: Sync>(
    (threads, names): (usize, &str),
    jobs: &[J],
    run: impl Fn(&J) -> (String, Figures) + Sync,
) {
    static HEADING: Once = Once::new();
    let next = AtomicUsize::new(0);
    let work = || {
        while let Some(job) = jobs.get(next.fetch_add(1, Ordering::Relaxed)) {
            let (settings, figures) = run(job);
            let (columns, values): (Vec<_>, Vec<_>) = figures.into_iter().unzip();
            HEADING.call_once(|| println!("{names}\t{}", columns.join("\t")));
            println!("{settings}\t{:.4}", values.iter().format("\t"));
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
}

fn main() {
    let options = Options::parse();
    let clusters = iproduct!(&options.workers, &options.reads_per_write)
        .map(|(&workers, &reads_per_write)| Cluster { workers, reads_per_write });
    let common = "seed\tviewers\tworkers\treads/write";
    for (&seed, &viewers) in iproduct!(&options.seeds, &options.viewers) {
        let site = Site::new(viewers, seed);
        let settings =
            |c: Cluster| format!("{seed}\t{viewers}\t{}\t{}", c.workers, c.reads_per_write);
        match &options.experiment {
            Experiment::Feeding { designs, rankings, writes } => {
                let jobs = Vec::from_iter(iproduct!(clusters.clone(), rankings, designs));
                let names = format!("{common}\trankings\tdesign");
                run_all((options.threads, &names), &jobs, |&(cluster, &rankings, &design)| {
                    let trial = feeding::Trial { design, cluster, rankings };
                    let figures = trial.run(site.clone(), *writes, seed);
                    (format!("{}\t{rankings}\t{design:?}", settings(cluster)), figures)
                });
            }
            Experiment::Keeping(keeping) => {
                let Keeping { shapes, designs, homes, most_unread, .. } = keeping;
                let jobs = iproduct!(shapes, clusters.clone(), homes, most_unread, designs);
                let names = format!("{common}\tshape\thomes\tmost-unread\tdesign");
                let stores: [OnceLock<Store>; 4] = Default::default();
                run_all((options.threads, &names), &Vec::from_iter(jobs), |job| {
                    let (&shape, cluster, &has_homes, &most_unread, &design) = *job;
                    let Keeping { seconds, sample, copy_titles: copies_titles, .. } = *keeping;
                    let check_every = 3 * sample + 1;
                    let trial = keeping::Trial {
                        shape,
                        design,
                        cluster,
                        has_homes,
                        most_unread,
                        copies_titles,
                        seconds,
                        sample,
                        check_every,
                    };
                    let store = stores[shape as usize].get_or_init(|| Store::new(&site, shape));
                    let own = format!("{shape:?}\t{has_homes}\t{most_unread}\t{design:?}");
                    let figures = trial.run(site.clone(), store.clone(), seed);
                    (format!("{}\t{own}", settings(cluster)), figures)
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    const CLUSTERS: [Cluster; 2] =
        [Cluster { workers: 4, reads_per_write: 40 }, Cluster { workers: 50, reads_per_write: 4 }];

    #[test]
    fn every_way_of_feeding_leaves_every_replica_right() {
        let site = Site::new(500, 1);
        for (cluster, &design) in iproduct!(CLUSTERS, feeding::Design::value_variants()) {
            feeding::Trial { design, cluster, rankings: 5 }.run(site.clone(), 3000, 1);
        }
    }

    #[test]
    fn every_way_of_keeping_a_key_gives_right_answers() {
        let site = Site::new(500, 1);
        let (shapes, designs) =
            (keeping::Shape::value_variants(), keeping::Design::value_variants());
        for (cluster, &shape, &design) in iproduct!(CLUSTERS, shapes, designs) {
            let trial = keeping::Trial {
                shape,
                design,
                cluster,
                has_homes: false,
                most_unread: 48,
                copies_titles: cluster.workers == 4 && shape == keeping::Shape::Ranked,
                seconds: 1.0,
                sample: 2,
                check_every: 1,
            };
            let figures = trial.run(site.clone(), Store::new(&site, shape), 1);
            assert!(figures.iter().any(|&(name, value)| name == "checked" && value > 0.0));
        }
    }
}
