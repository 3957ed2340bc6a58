//! What an operator should do about a cluster that is not healthy, most urgent first.

use weir_cluster::{Status, WorkerStatus};
use weir_net::Address;

use crate::voter::recovery::{Obstacle, Remedy};
use crate::{LogStatus, VoterRole};

/// A longer list of addresses is cut short.
const NAMES_SHOWN: usize = 5;

/// What the voters have said beyond what a status shows.
#[derive(Default)]
pub(crate) struct Findings {
    /// Whether the voters of a cluster with no shards are turning away the nodes of another.
    pub has_strangers: bool,
    /// What the recovering voters wait for.
    pub obstacles: Vec<Obstacle>,
}

fn words_of(remedy: Remedy) -> &'static str {
    match remedy {
        Remedy::ChooseHistory => {
            "The nodes have two histories. Move aside the folders of those whose history has ended, \
             and start them empty: read docs/failures.md first."
        }
        Remedy::StartWorkers => {
            "Start the workers, with their folders. If one's disk is gone for good, start an empty \
             one at its address, or run `weir forget` on it. Only if that does not help, run `weir \
             force-recovery` on the voters that wait for them: read docs/failures.md first."
        }
        Remedy::StartWorkersThatWereAhead => {
            "Start the workers that are named, with their folders: they have writes that the log lacks. \
             Only if you cannot, run `weir force-recovery` on the voters, which gives those up: read \
             docs/failures.md first."
        }
        Remedy::FindNewestFolders => {
            "Start the voters and the workers on their newest folders. If there are no newer ones, \
             `weir force-recovery` on the voters goes back to a position with every shard, if there \
             is one, and gives up the later writes: read docs/failures.md first."
        }
        Remedy::StartLaterWorkers => {
            "Start every worker that has joined since the folders were copied, with its own folder. If \
             all are running, run `weir force-recovery` on the voters: read docs/failures.md first."
        }
        Remedy::FindVotersFolders => {
            "Stop the voters, and start them on the folders that they last ran with: check that their \
             volumes are mounted. Only if those are lost, run `weir force-recovery` on the voters, which \
             gives up the writes that no worker had saved: read docs/failures.md first."
        }
        Remedy::FindUnreceivedWrite => {
            "Stop the voters, and start them on the folders that they last ran with. Only if those are \
             lost, run `weir force-recovery` on the voters, which gives up the writes that no worker has \
             received: read docs/failures.md first."
        }
        Remedy::RestoreLog => {
            "The end of the voter's log is damaged. Stop it and restore its files if you can. Otherwise \
             run `weir force-recovery` on it, which gives up those writes: read docs/failures.md first."
        }
        Remedy::ReviveLog => {
            "Start every worker, and the log goes on from them. If one is lost, run `weir forget` on \
             it. If most have lost their folders, run `weir force-recovery` on the voters. For a new \
             cluster, empty all the workers' folders instead."
        }
    }
}

pub(crate) fn advise(status: &LogStatus, findings: &Findings) -> Vec<String> {
    if findings.has_strangers {
        return vec![
            "If those are your workers, `weir init` was run on voters that had lost their log, and the \
             workers' folders have the only copy of the rows. Stop all voters, move their folders aside, \
             and start them: read docs/failures.md first. Only for a new cluster, empty the workers' folders."
                .into(),
        ];
    }
    let mut advice = about_voters(status, &findings.obstacles);
    advice.extend(about_disks(status));
    advice.extend(status.cluster.iter().flat_map(about_workers));
    if status.cluster.as_ref().is_some_and(Status::has_failing_reads) {
        advice.push(
            "EXPLAIN a read of the view that is named, and look it up in weir_queries. If its plan is \
             good, the workers need more memory or more cores."
                .into(),
        );
    }
    if advice.is_empty() && !status.healthy {
        advice.push(
            "Wait a few seconds and look again: this mends itself. If it lasts, read the log of the \
             node that is named, and check its disk, its load and the network."
                .into(),
        );
    }
    advice
}

fn about_voters(status: &LogStatus, obstacles: &[Obstacle]) -> Vec<String> {
    let having = |role| {
        let voters = status.voters.iter().filter(|voter| voter.role == role);
        voters.map(|voter| &voter.address).collect::<Vec<_>>()
    };
    let (down, recovering) = (having(VoterRole::Down), having(VoterRole::Recovering));
    if down.len() == status.voters.len() {
        return vec!["No voter answers. Check --log and the network, and start the voters.".into()];
    }
    let unreachable = having(VoterRole::Unreachable);
    let has_leader = status.leader.is_some() || !unreachable.is_empty();
    let mut advice = Vec::new();
    if !unreachable.is_empty() {
        advice.push(format!(
            "Check the network between here and voter {}. Only it knows how the workers are.",
            list(&unreachable)
        ));
    }
    if !down.is_empty() {
        let stakes = match has_leader {
            true => "Writes go on meanwhile, but restart no other voter.",
            false => "Nothing can be written until there is a leader.",
        };
        advice.push(format!(
            "Start voter {} with its usual command line. If its disk or machine is lost, start it at \
             the same address with an empty --dir, or see `weir replace-voter`. {stakes}",
            list(&down)
        ));
    }
    if !down.is_empty() && !recovering.is_empty() && !has_leader {
        advice.push(format!(
            "A voter that has rebooted, or was stopped for 15 s, cannot tell whether its disk is up \
             to date. It takes part again \
             once it has heard from all the others, or from a majority that take part and have a \
             leader. Only {} of {} take part, so the log waits for {}.",
            having(VoterRole::Follower).len(),
            status.voters.len(),
            list(&down)
        ));
        advice.push(format!(
            "Only if nothing can be started there, run `weir force-recovery` on {}. That can lose \
             acknowledged writes: read docs/failures.md first.",
            list(&recovering)
        ));
    }
    if let Some(remedy) = obstacles.iter().filter_map(Obstacle::remedy).min() {
        advice.push(words_of(remedy).into());
    } else if recovering.len() == status.voters.len() && status.voters.iter().all(|v| v.term == 0) {
        advice.push("If this is a new cluster, run `weir init`.".into());
    }
    advice
}

fn about_disks(status: &LogStatus) -> Option<String> {
    let voters = status.voters.iter().filter(|voter| voter.disk_full).map(|voter| &voter.address);
    let workers = status.cluster.iter().flat_map(|cluster| &cluster.workers);
    let workers = workers.filter(|worker| worker.disk_full).map(|worker| &worker.address);
    let full = Vec::from_iter(voters.chain(workers));
    (!full.is_empty()).then(|| {
        format!(
            "Make room on the disk of {}, but delete no file of Weir's. Nothing is lost, and a node \
             goes on by itself once there is room.",
            list(&full)
        )
    })
}

fn about_workers(cluster: &Status) -> Vec<String> {
    if cluster.shards == 0 {
        return vec!["Run `weir init`, and start as many workers as its --workers says.".into()];
    }
    let having = |condition: fn(&WorkerStatus) -> bool| {
        Vec::from_iter(cluster.workers.iter().filter(|w| condition(w)).map(|w| &w.address))
    };
    let down =
        having(|worker| !(worker.up || worker.disk_full || worker.cut_off || worker.forgotten));
    let isolated = having(|worker| worker.cut_off || worker.cannot_reach.is_some());
    let stalled = having(|worker| worker.disk_stalled && !worker.disk_full);
    let unsound = having(|worker| worker.unsound);
    let mut advice = Vec::new();
    if !stalled.is_empty() {
        advice.push(format!(
            "Check the disk of worker {}, and read its log. If the disk has failed, start the worker \
             on another, with an empty --dir. Stop no other worker meanwhile.",
            list(&stalled)
        ));
    }
    if !unsound.is_empty() {
        advice.push(format!(
            "Worker {} is replacing its store. Keep every worker running, and delete nothing. If it \
             lasts, read its log: it needs its peers, and room for a second copy of its store.",
            list(&unsound)
        ));
    }
    if !isolated.is_empty() {
        advice.push(format!(
            "Check the network and the firewalls between worker {} and the other workers: each must \
             reach every other's --listen port. Until then, its clients' reads can fail.",
            list(&isolated)
        ));
    }
    if !down.is_empty() {
        advice.push(format!(
            "Start worker {} on its folder, at any address, or read its log if it is running. If it is \
             gone for good, start a new worker: after weir.give_up_after or `weir forget`, its \
             shards are copied to any that lack them.",
            list(&down)
        ));
    }
    let (up, forgotten) = (having(|worker| worker.up), having(|worker| worker.forgotten));
    if !forgotten.is_empty() && up.len() < cluster.replicas_wanted / cluster.shards {
        advice.push(format!(
            "Start new workers, with empty folders: too few are up to replace {}.",
            list(&forgotten)
        ));
    }
    if cluster.workers.iter().any(|worker| worker.up && worker.copying > 0) {
        advice.push("Shards are being copied. Stop no worker until that is done.".into());
    } else if cluster.workers.iter().any(|worker| worker.indexing > 0) {
        advice.push(
            "An index is being filled. Stop no worker until that is done. If it lasts, and a worker has \
             logged that no replica has all the rows of a load, start a worker on a folder that has them, \
             or salvage that table: read docs/failures.md first."
                .into(),
        );
    }
    advice
}

fn list(addresses: &[&Address]) -> String {
    let shown: Vec<_> = addresses.iter().take(NAMES_SHOWN).map(|at| at.as_str()).collect();
    match addresses.len() - shown.len() {
        0 => shown.join(" and "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}

#[cfg(test)]
mod tests {
    use weir_types::Position;

    use super::*;
    use crate::VoterRole::{Down, Follower, Leader, Recovering};
    use crate::VoterStatus;

    fn advice(roles: [VoterRole; 3]) -> String {
        let voter = |(n, role)| {
            let address = format!("v{n}:1").parse().unwrap();
            let (position, awaited_workers) = (Position(0), Vec::new());
            VoterStatus { address, role, disk_full: false, term: 1, position, awaited_workers }
        };
        let voters: Vec<_> = (0..).zip(roles).map(voter).collect();
        let leader = voters.iter().find(|v| v.role == Leader).map(|v| v.address.clone());
        let (problems, advice) = (Vec::new(), Vec::new());
        let status = LogStatus { healthy: false, problems, advice, leader, voters, cluster: None };
        advise(&status, &Findings::default()).join("\n")
    }

    #[test]
    fn force_is_mentioned_only_when_a_missing_voter_keeps_the_log_from_having_a_leader() {
        let stuck = advice([Follower, Recovering, Down]);
        assert!(stuck.starts_with("Start voter v2:1") && stuck.contains("force-recovery` on v1:1"));
        for roles in [[Leader, Follower, Down], [Leader, Follower, Recovering], [Down; 3]] {
            let advice = advice(roles);
            assert!(!advice.is_empty() && !advice.contains("force"), "{advice}");
        }
    }
}
