//! Keeps a bug in one client's work from stopping the node.
//!
//! A panic usually does stop it, since what it broke off may have left shared state half changed. But the binder, the
//! planner, the executor, a change of the schema and a built-in function only compute a value, from input that any client
//! chooses. A panic there [fails that work](contain). One in the code of a session [ends that session](contain_task).

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, Location, catch_unwind};
use std::pin::Pin;
use std::task::Poll;

use crate::{Error, Result, SqlState};

/// Says, by the path of a source file, whether a panic there leaves all that is shared as it should be.
pub type IsHarmless = fn(&str) -> bool;

thread_local! {
    static IS_HARMLESS: Cell<Option<IsHarmless>> = const { Cell::new(None) };
}

/// The result of `work`, or an internal error if it panics. It must change nothing that is used after it has failed.
#[inline]
pub fn contain<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch(|_| true, work).unwrap_or_else(|| Err(internal_error()))
}

/// Like [`contain`], for work that reads caches and the store. A panic in their own code still stops the node.
#[inline]
pub fn contain_reader<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    const SHARED: [&str; 4] =
        ["crates/dataflow/", "crates/views/", "crates/store/", "crates/store-rocks/"];
    catch(|file| !SHARED.iter().any(|folder| file.starts_with(folder)), work)
        .unwrap_or_else(|| Err(internal_error()))
}

/// Whether a source `file` is the executor's, which changes only its own transaction.
pub fn is_executors(file: &str) -> bool {
    file.starts_with("crates/exec/")
}

/// The output of `task`, or nothing if it panics in a file where that `is_harmless`.
pub async fn contain_task<F: Future>(
    is_harmless: IsHarmless,
    mut task: Pin<&mut F>,
) -> Option<F::Output> {
    poll_fn(|context| match catch(is_harmless, || task.as_mut().poll(context)) {
        Some(poll) => poll.map(Some),
        None => Poll::Ready(None),
    })
    .await
}

#[inline]
fn catch<T>(is_harmless: IsHarmless, work: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_HARMLESS.replace(Some(is_harmless));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_HARMLESS.set(outer);
    outcome.ok()
}

/// What a client is told of a panic.
#[cold]
pub fn internal_error() -> Error {
    Error::new(SqlState::INTERNAL_ERROR, "internal error")
        .with_hint("This is a bug in Weir. The worker's log says where.")
}

/// Whether a panic on this thread, at `place`, would now be contained.
pub fn is_contained(place: &Location) -> bool {
    IS_HARMLESS.get().is_some_and(|is_harmless| is_harmless(place.file()))
}

#[test]
fn a_task_contains_only_the_panics_of_its_own_files() {
    use std::task::{Context, Waker};

    let here = Location::caller();
    let files: [(IsHarmless, _); 2] =
        [(|it| it.starts_with("crates/types/"), true), (|it| it.starts_with("crates/sql/"), false)];
    for (is_harmless, expected) in files {
        let seen = Cell::new(None);
        let task = std::pin::pin!(async {
            seen.set(Some((is_contained(here), contain(|| Ok(is_contained(here))))));
            panic!("a bug");
        });
        let task = std::pin::pin!(contain_task(is_harmless, task));
        assert_eq!(task.poll(&mut Context::from_waker(Waker::noop())), Poll::Ready(None::<()>));
        assert_eq!((seen.take(), is_contained(here)), (Some((expected, Ok(true))), false));
    }
}
