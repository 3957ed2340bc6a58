//! Gives each busy thread of a worker a core of its own.
//!
//! Linux tends to wake a thread on the core of whoever wakes it. Two that serve clients then take turns there, for
//! milliseconds each, while another core has less urgent work or none. See `journal/a-core-for-each-thread.md`.
//!
//! The workers of one machine know nothing of each other, so a core is claimed by binding a socket's name, which ends
//! with its process. Other programs claim nothing. So a thread keeps its core only while it is busy, and seldom waits for it.

use std::cell::Cell;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

/// If this is set, every thread may run on every core, for the usual time.
const UNPINNED: &str = "WEIR_UNPINNED";
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// A thread that has lost a core to others does without for so many looks.
const LOOKS_WITHOUT: u32 = 8;
/// The shortest that Linux allows.
const SHORT_SLICE: Duration = Duration::from_micros(100);

static SERVING: LazyLock<Mutex<Vec<Serving>>> = LazyLock::new(Mutex::default);

struct Serving {
    id: Pid,
    /// At the last look.
    times: Times,
    claim: Option<UnixDatagram>,
    looks_without: u32,
}

/// How long a thread has run, and has waited for a core.
#[derive(Clone, Copy, Default)]
struct Times {
    ran: Duration,
    waited: Duration,
}

impl Times {
    fn of(thread: Pid) -> Option<Times> {
        let text = read(thread, "schedstat")?;
        let mut times = text.split(' ').map(|nanos| nanos.parse().map(Duration::from_nanos));
        Some(Times { ran: times.next()?.ok()?, waited: times.next()?.ok()? })
    }

    /// Whether a thread that spent one interval so should have a core, which it `has` or not.
    fn calls_for_core(self, has: bool) -> bool {
        let is_busy = self.ran > LOOK_INTERVAL / if has { 8 } else { 4 };
        is_busy && !(has && self.is_crowded())
    }

    /// Whether it has had about as little of its core as if another busy thread had been there.
    fn is_crowded(self) -> bool {
        self.waited > self.ran * 3 / 4
    }
}

fn read(thread: Pid, file: &str) -> Option<String> {
    std::fs::read_to_string(format!("/proc/self/task/{}/{file}", thread.as_raw_nonzero())).ok()
}

/// The cores of the process. Its first thread is never pinned, and shows what an operator has set.
pub fn allowed() -> Option<CpuSet> {
    sched_getaffinity(Some(getpid())).ok()
}

/// Notes that the calling thread runs tasks.
pub fn note_serving() {
    thread_local!(static IS_NOTED: Cell<bool> = const { Cell::new(false) });
    if !IS_NOTED.replace(true) {
        let thread =
            Serving { id: gettid(), times: Times::default(), claim: None, looks_without: 0 };
        SERVING.lock().expect("a panic ends the process").push(thread);
    }
}

/// Lets the calling thread run anywhere. A new thread, or a new program, would inherit the one core of its parent.
pub fn unpin() {
    allowed().map(|cores| sched_setaffinity(None, &cores));
}

/// Starts to give cores to the threads that run tasks.
pub fn start() -> std::io::Result<()> {
    let watch = || {
        while std::env::var_os(UNPINNED).is_none() {
            std::thread::sleep(LOOK_INTERVAL);
            let mut threads = SERVING.lock().expect("a panic ends the process");
            threads.iter_mut().for_each(|thread| _ = thread.look());
        }
    };
    std::thread::Builder::new().name("cores".to_owned()).spawn(watch).map(drop)
}

/// Asks that the calling thread, and those that it starts, get a core soon after they wake, and for less long.
///
/// A voter's steps take microseconds, and every commit and strict read waits for some. Linux would let a busy worker end its
/// slice first. The thread's share of the processor stays the same. Before Linux 6.12 this does nothing.
pub fn shorten_slices() {
    if std::env::var_os(UNPINNED).is_none() {
        set_slice(SHORT_SLICE);
    }
}

/// Starts a thread that runs only while a core has nothing else to do. Without privileges that cannot be undone.
pub fn start_idle_thread(job: weir_net::Job) {
    let thread = std::thread::Builder::new().name("idle".into()).stack_size(crate::STACK_BYTES);
    let run = || {
        unpin();
        set_idle(gettid());
        job();
    };
    thread.spawn(run).expect("a thread can be started");
}

/// Whether the system allows [such threads](start_idle_thread), and an operator has not turned them off.
pub fn allows_idle_threads() -> bool {
    // The thread's end is not waited for, since on a busy machine that may take long.
    let (sender, answer) = std::sync::mpsc::channel();
    let thread = std::thread::spawn(move || {
        let _ = sender.send(gettid());
        std::thread::park();
    });
    let is_allowed = answer.recv().is_ok_and(set_idle);
    thread.thread().unpark();
    is_allowed && std::env::var_os(UNPINNED).is_none()
}

#[expect(unsafe_code, reason = "the system has only a C interface for this")]
fn set_idle(thread: Pid) -> bool {
    // SAFETY: the structure is all integers, and the system only reads it.
    unsafe {
        let priority: libc::sched_param = std::mem::zeroed();
        let id = thread.as_raw_nonzero().get();
        libc::syscall(libc::SYS_sched_setscheduler, id, libc::SCHED_IDLE, &raw const priority) == 0
    }
}

/// Gives the slice that the calling thread had, unless the system refuses or an operator has chosen another policy.
#[expect(unsafe_code, reason = "the system has only a C interface for this")]
fn set_slice(slice: Duration) -> Option<Duration> {
    // SAFETY: the structure is all integers, and the system touches no more of it than its size.
    unsafe {
        let mut old: libc::sched_attr = std::mem::zeroed();
        let is_known =
            libc::syscall(libc::SYS_sched_getattr, 0, &raw mut old, size_of_val(&old), 0) == 0;
        (is_known && old.sched_policy == libc::SCHED_OTHER as u32).then_some(())?;
        let new = libc::sched_attr { sched_runtime: slice.as_nanos() as u64, ..old };
        let is_set = libc::syscall(libc::SYS_sched_setattr, 0, &raw const new, 0) == 0;
        is_set.then(|| Duration::from_nanos(old.sched_runtime))
    }
}

impl Serving {
    fn look(&mut self) -> Option<()> {
        let now = Times::of(self.id)?;
        let before = std::mem::replace(&mut self.times, now);
        let times = Times { ran: now.ran - before.ran, waited: now.waited - before.waited };
        self.looks_without = self.looks_without.saturating_sub(1);
        match (self.claim.is_some(), times.calls_for_core(self.claim.is_some())) {
            (true, false) => {
                sched_setaffinity(Some(self.id), &allowed()?).ok()?;
                self.claim = None;
                self.looks_without = if times.is_crowded() { LOOKS_WITHOUT } else { 0 };
            }
            (false, true) if self.looks_without == 0 => self.claim = self.pin(),
            _ => {}
        }
        Some(())
    }

    /// It starts from the core that the system has chosen, since that knows what else is running.
    fn pin(&self) -> Option<UnixDatagram> {
        let stat = read(self.id, "stat")?;
        let current: usize = stat.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok()?;
        let (allowed, mut own) = (allowed()?, CpuSet::new());
        let mut cores = (current..CpuSet::MAX_CPU).chain(0..current).filter(|&n| allowed.is_set(n));
        let (core, claim) =
            cores.find_map(|core| Some((core, claim(&format!("weir-core-{core}"))?)))?;
        own.set(core);
        sched_setaffinity(Some(self.id), &own).ok().map(|()| claim)
    }
}

fn claim(name: &str) -> Option<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_keeps_a_core_only_while_it_is_busy_and_has_it_to_itself() {
        let verdicts = [(5, 0), (20, 0), (60, 10), (50, 50)].map(|(ran, waited)| {
            let [ran, waited] = [ran, waited].map(|percent| LOOK_INTERVAL * percent / 100);
            [false, true].map(|has| Times { ran, waited }.calls_for_core(has))
        });
        assert_eq!(verdicts, [[false, false], [false, true], [true, true], [true, false]]);
    }

    #[test]
    fn a_shorter_slice_leaves_the_priority_alone() {
        let priority = || rustix::process::getpriority_process(Some(gettid())).unwrap();
        let lowered = rustix::process::nice(3).unwrap();
        set_slice(SHORT_SLICE);
        // An older system has no slices to tell of.
        let told = set_slice(SHORT_SLICE).filter(|slice| !slice.is_zero());
        assert_eq!((told.unwrap_or(SHORT_SLICE), priority()), (SHORT_SLICE, lowered));
    }

    #[test]
    fn a_claim_is_exclusive_for_as_long_as_it_is_kept() {
        let name = format!("weir-test-{}", std::process::id());
        let first = claim(&name).unwrap();
        assert!(claim(&name).is_none());
        drop(first);
        assert!(claim(&name).is_some());
    }
}
