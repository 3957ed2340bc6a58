//! A read costs its answer: the rows that it asks of the store do not grow with the data.
//!
//! The transcripts in `plans/` have views and reads, each read with its plan and its cost. The reads run on two
//! databases, one of which has several times the rows behind every aggregate and below every limit. Run
//! with `UPDATE_GOLDENFILES=1` to rewrite the plans. That accepts no cost that grows, unless
//! its read is tagged `[grows]`. One that is tagged `[learned]` first gets an index for its order.

use std::error::Error;
use std::fmt::Write;

use weir_exec::{Explanation, describe_stored};
use weir_expr::Expr;
use weir_plan::Plan;
use weir_sql::Statement;

use crate::database::{Database, bind};

/// Viewer 1 has three subscriptions and three interests at any `size`. All else that is read grows,
/// and so do the newest videos and comments, which no key that is read has.
fn site(size: usize) -> Database {
    let (videos, viewers) = (900 * size, 200 * size);
    Database::after(&format!(
        "CREATE TABLE viewers (id bigint PRIMARY KEY, name text NOT NULL);
         CREATE TABLE channels (id bigint PRIMARY KEY, name text NOT NULL);
         CREATE TABLE videos (id bigint PRIMARY KEY, channel_id bigint NOT NULL,
             topic_id bigint NOT NULL, lang int NOT NULL, title text NOT NULL);
         CREATE TABLE likes (viewer_id bigint, video_id bigint, PRIMARY KEY (viewer_id, video_id));
         CREATE TABLE subscriptions (viewer_id bigint, channel_id bigint, PRIMARY KEY (viewer_id, channel_id));
         CREATE TABLE interests (viewer_id bigint, topic_id bigint, PRIMARY KEY (viewer_id, topic_id));
         CREATE TABLE comments (id bigint PRIMARY KEY, video_id bigint NOT NULL,
             viewer_id bigint NOT NULL, body text NOT NULL);
         INSERT INTO viewers SELECT g, 'viewer' FROM generate_series(1, {viewers}) g;
         INSERT INTO channels SELECT g, 'channel' FROM generate_series(0, 4) g;
         INSERT INTO videos SELECT g, g % 5, g % 3, g % 2, 'title' FROM generate_series(1, {videos}) g;
         INSERT INTO likes SELECT id, 1 FROM viewers UNION ALL SELECT 2, id FROM videos WHERE id % 7 = 0;
         INSERT INTO subscriptions SELECT id, g FROM viewers, generate_series(1, 3) g;
         INSERT INTO interests SELECT id, g FROM viewers, generate_series(0, 2) g;
         INSERT INTO comments SELECT g, g % 2, g / 2 % {viewers} + 1, 'body' FROM generate_series(1, {videos}) g;
         INSERT INTO videos SELECT {videos} + id, 4, 3, 2, title FROM videos WHERE id <= {viewers};
         INSERT INTO comments SELECT {videos} + id, 2, 1, body FROM comments WHERE id <= {viewers}"
    ))
}

struct Sites([Database; 2]);

impl goldenscript::Runner for Sites {
    type Command = goldenscript::Command;

    fn run(
        &mut self,
        command: &goldenscript::Command,
        context: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        let (sql, catalog) = (&command.name, self.0[0].snapshot.catalog().clone());
        let mut out = String::new();
        let query = match bind(sql, &catalog)? {
            Statement::Query { query, .. } => query,
            Statement::Ddl(ddl) => {
                for notice in ddl.apply(&catalog, 0, weir_exec::advise)?.notices {
                    writeln!(out, "NOTICE: {}", notice.message)?;
                }
                self.0.iter_mut().try_for_each(|site| site.run(sql).map(drop))?;
                return Ok(out);
            }
            _ => return Err("only reads and schema changes have plans here".into()),
        };
        if context.tags.contains("learned") {
            self.0.iter_mut().for_each(|site| learn(site, &query.plan));
        }

        let catalog = self.0[0].snapshot.catalog().clone();
        let explanation = Explanation::of(&query.plan, &query.order, &catalog)?;
        out += &explanation.steps;
        for &id in &explanation.stored {
            writeln!(out, "{}", describe_stored(catalog.table(id).unwrap(), &catalog))?;
        }
        let [small, large] = self.0.each_mut().map(|site| {
            site.snapshot.take_cost();
            assert!(!site.run(sql).unwrap().is_empty(), "{sql} has no rows");
            site.snapshot.take_cost().1
        });
        // Lists of other rows can merge a little differently.
        let grows = 2 * large > 3 * small;
        assert_eq!(
            grows,
            context.tags.contains("grows"),
            "{sql} read {small}, then {large}:\n{out}"
        );
        writeln!(out, "Rows read: {small}, and {large} of four times the data")?;
        Ok(out)
    }
}

/// Does what a worker would after a wasteful `read` of a view.
pub fn learn(site: &mut Database, read: &Plan) {
    let (catalog, pattern) = (site.snapshot.catalog(), weir_exec::pattern_of(read).unwrap());
    let tested = Vec::from_iter(pattern.operators().flat_map(Plan::exprs).flat_map(Expr::columns));
    let Some(Plan::View { id, .. }) = pattern.operators().last() else { unreachable!() };
    let mut readers = catalog.view(*id).unwrap().readers.iter();
    let reader = readers.find(|reader| reader.key.iter().all(|c| tested.contains(c))).unwrap();
    let Some(advice) = reader.to_learn(pattern, true) else { return };
    let learned = weir_sql::ddl::learn(catalog, reader.id, &advice, weir_exec::advise).unwrap();
    learned.into_iter().for_each(|learned| site.snapshot.set_catalog(learned.into()));
}

macro_rules! transcripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            let path = concat!("tests/exec/plans/", stringify!($name));
            goldenscript::run(&mut Sites([1, 4].map(site)), path).unwrap();
        }
    )*};
}

transcripts!(counts, first_pages, merges, rankings, one_off);
