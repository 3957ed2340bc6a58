//! Faults that cost a worker its locks while its clients still think that they hold them.

use rand::Rng;

use super::{LEASE, Nemesis, leader, worker};
use crate::network::Millis;
use crate::shape::one_of;
use crate::world::World;

impl Nemesis {
    /// Silences a worker for about as long as its lease, on either side of that.
    pub(super) fn outlast_a_lease(&mut self, world: &mut World) {
        let duration = world.random.random_range(LEASE - 2500..LEASE + 5000);
        self.silence_a_worker(world, duration);
        // The others must be able to go on without it.
        let alone = world.random.random_range(0..duration);
        self.wait(world, alone);
    }

    /// Pauses a worker for more than a lease, with no other fault near. So its clients are in the midst of their
    /// transactions, the others go on, and its commits come late. One that it had already sent would have expired.
    pub(super) fn delay_commits(&mut self, world: &mut World) {
        const CALM: Millis = 2000;
        let (name, duration) =
            (worker(world), world.random.random_range(LEASE + 2000..LEASE + 4000));
        self.pause_for(world, name, duration);
        self.wait(world, duration + CALM);
    }

    /// Silences a worker through an election or two. It may return during the last one.
    pub(super) fn elect_without_a_worker(&mut self, world: &mut World) {
        let terms = one_of(&mut world.random, &[0, 1]) * world.random.random_range(1500..4000);
        let duration = terms + world.random.random_range(0..4000);
        self.silence_a_worker(world, duration);
        self.depose(world);
        if terms > 0 {
            self.wait(world, terms);
            self.depose(world);
        }
        self.wait(world, duration - terms);
    }

    fn depose(&mut self, world: &mut World) {
        let Some(leader) = leader(world) else { return };
        let duration = world.random.random_range(300..1500);
        match world.random.random_range(0..3) {
            0 => self.stop_for(world, leader, duration),
            1 => self.pause_for(world, leader, duration),
            _ => self.part(world, &[leader], duration),
        }
    }

    fn silence_a_worker(&mut self, world: &mut World, duration: Millis) {
        let name = worker(world);
        match world.random.random() {
            true => self.pause_for(world, name, duration),
            false => self.part(world, &[name], duration),
        }
    }
}
