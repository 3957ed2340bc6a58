//! Shows how far a backup or a restore has come: as a bar on a terminal, and otherwise as a line now and then.

use std::time::Duration;

use indicatif::{HumanBytes, ProgressBar, ProgressStyle};

use crate::output::out;

pub const BAR: &str = "{prefix:.bold} {bar:30} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";
/// For work whose size is not known.
pub const COUNTER: &str = "{prefix:.bold} {bytes}, {bytes_per_sec}{msg}";
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub fn bar(doing: &'static str, length: Option<u64>, template: &str) -> ProgressBar {
    let bar = length.map_or_else(ProgressBar::no_length, ProgressBar::new).with_prefix(doing);
    let bar = bar.with_style(ProgressStyle::with_template(template).expect("it is valid"));
    let watched = bar.downgrade();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(LINE_INTERVAL).await;
            let bar = watched.upgrade().filter(|it| it.is_hidden() && !it.is_finished())?;
            let total = bar.length().map(|it| format!(" of {}", HumanBytes(it)));
            let (done, total) = (HumanBytes(bar.position()), total.unwrap_or_default());
            if out!("{doing}: {done}{total}{}", bar.message()).is_err() {
                return Some(());
            }
        }
    });
    bar
}
