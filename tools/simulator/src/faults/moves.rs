//! Faults that start workers' folders at other addresses, or twice, and voters on other machines.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tracing::info;

use super::{Nemesis, REPORTS_EXPIRE, voter, worker};
use crate::network::Name;
use crate::node::Disk;
use crate::shape::one_of;
use crate::world::World;

/// A machine has so many ports for its worker, so that moves often lead back to an earlier one.
const PORTS: u16 = 3;

impl Nemesis {
    /// Restarts one, some or all of the workers elsewhere: on other ports, at each other's addresses, or on each other's folders.
    pub(super) fn move_workers(&mut self, world: &mut World) {
        let mut names = world.workers();
        names.retain(|name| !self.draining.contains_key(name));
        names.shuffle(&mut world.random);
        names.truncate(one_of(&mut world.random, &[1, 2, 3, usize::MAX]));
        // Half of the time they are back before they are marked down.
        let longest = one_of(&mut world.random, &[100, 4000]);
        for &name in &names {
            let duration = world.random.random_range(1..longest);
            self.stop_for(world, name, duration);
        }
        // An empty folder at a new address is a new worker, which is another fault.
        names.retain(|name| world.nodes[name].disk.worker_id().is_some());
        let (Some(&first), how) = (names.first(), world.random.random_range(0..4)) else { return };
        let old = self.old_copy(world, first).filter(|_| world.random.random_ratio(1, 4));
        if let Some(old) = old.filter(|_| self.may_lose(world, &[first])) {
            info!("{first} gets an old disk");
            world.node(first).disk = old;
        }
        self.moved_at = Some(world.now());
        world.has_crossed_machines |= how < 2;
        match how {
            0 => names.windows(2).for_each(|pair| world.swap_locations(pair[0], pair[1])),
            1 => names.windows(2).for_each(|pair| world.swap_folders(pair[0], pair[1])),
            _ => {
                for name in names {
                    let port = world.random.random_range(0..PORTS);
                    world.relocate(name, name.location(port));
                }
            }
        }
    }

    /// Starts an old copy of a worker's folder on a new machine, and perhaps silences the worker for long enough
    /// that the copy takes its place. In the end one of the two is destroyed.
    pub(super) fn run_a_copy(&mut self, world: &mut World) {
        let original = worker(world);
        let Some(disk) = self.old_copy(world, original) else { return };
        if self.draining.contains_key(&original) || !self.may_lose(world, &[original]) {
            return;
        }
        let copy = world.add_worker_on(disk);
        world.has_crossed_machines = true;
        info!("{copy} runs a copy of the folder of {original}");
        for _ in 0..world.random.random_range(1..=3) {
            let (name, duration) =
                (one_of(&mut world.random, &[original, copy]), world.random.random_range(0..6000));
            match world.random.random() {
                true => self.pause_for(world, name, duration),
                false => self.part(world, &[name], duration),
            }
            let afterwards = world.random.random_range(0..2000);
            self.wait(world, duration + afterwards);
        }
        let doomed = one_of(&mut world.random, &[original, copy]);
        info!("{doomed} is destroyed");
        world.remove_worker(doomed).power_off();
        (self.replicas_lost_at, self.moved_at) = (Some(world.now()), Some(world.now()));
    }

    /// Restarts a voter on a new machine, with its disk, or on the last that it has left, with the disk and the memory that are still there.
    pub(super) fn move_a_voter(&mut self, world: &mut World) {
        let (name, duration) = (voter(world), world.random.random_range(1..700));
        let has_moved = self.former_machines.get(&name).is_some_and(|all| !all.is_empty());
        let goes_back = has_moved && world.random.random() && self.may_forget(world, name);
        info!(goes_back, "{name} moves to another machine, in {duration} ms");
        let former = self.former_machines.entry(name).or_default();
        let left = match former.pop_if(|_| goes_back) {
            Some(machine) => world.node(name).return_to(machine),
            None => world.node(name).leave(),
        };
        former.push(left);
        self.later(world, duration, move |world| world.start(name));
    }

    /// Notes when the log has recorded every move.
    pub(super) fn settle_moves(&mut self, world: &World) {
        self.moved_at.take_if(|at| {
            let status = world.status_since(*at + REPORTS_EXPIRE);
            let placement = &world.newest_placement;
            let is_recorded = |it: &Name| placement.worker_at(&world.address_of(*it)).is_some();
            status.is_some_and(|status| status.healthy) && world.workers().iter().all(is_recorded)
        });
    }

    /// A backup of the folder that `name` has now, on whichever machine that was.
    fn old_copy(&self, world: &mut World, name: Name) -> Option<Disk> {
        let id = world.nodes[&name].disk.worker_id()?;
        let all = self.backups.values().flatten();
        let copies = Vec::from_iter(all.filter(|it| it.worker_id().as_ref() == Some(&id)));
        copies.choose(&mut world.random).map(|it| it.backup())
    }
}
