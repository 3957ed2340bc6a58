//! Bugs that this crate's own tests plant, since chance seldom lines them up in the simulator.

use weir_planted::Bug;

#[cfg(test)]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

/// Whether this process has the `bug`, or in a test, this thread.
#[inline(always)]
pub fn has(bug: Bug) -> bool {
    #[cfg(test)]
    if PLANTED.get() == Some(bug) {
        return true;
    }
    bug.is_planted()
}

/// The message with which a `test` fails if it has the `bug`.
#[cfg(test)]
pub fn failure(bug: Bug, test: fn()) -> Option<String> {
    PLANTED.set(Some(bug));
    let outcome = std::panic::catch_unwind(test);
    PLANTED.set(None);
    let message = outcome.err()?;
    message
        .downcast_ref()
        .cloned()
        .or_else(|| message.downcast_ref::<&str>().map(ToString::to_string))
}
