//! Lets sessions on many workers read one backup: all at the same position, and each from some of the shards.

use weir_expr::Context;
use weir_sql::BACKUP_SHARE;
use weir_txn::outcome::Rows;
use weir_txn::statement::Prepared;
use weir_types::{Error, Position, Result, ShardId, SqlState, Value};

use crate::Session;

pub(super) struct Share {
    cluster: u64,
    position: Position,
    shards: Vec<ShardId>,
}

impl Share {
    fn parse(text: &str) -> Option<Share> {
        let mut numbers = text.split_whitespace();
        let cluster = numbers.next()?.parse().ok()?;
        let position = Position(numbers.next()?.parse().ok()?);
        let shards = numbers.map(|it| it.parse().ok().map(ShardId)).collect::<Option<_>>()?;
        Some(Share { cluster, position, shards })
    }
}

fn invalid(why: &str) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("{BACKUP_SHARE} {why}"))
}

impl Session {
    /// The share that has been set, if this is a superuser's session for a backup.
    pub(super) fn backup_share(&self) -> Result<Option<Share>> {
        let settings = &self.settings.current;
        let text = settings.path.crosses_databases.then(|| settings.get(BACKUP_SHARE)).flatten();
        let parse = |text| {
            Share::parse(text)
                .ok_or_else(|| invalid("must be a cluster, a position and some shards"))
        };
        text.filter(|it| !it.is_empty()).map(parse).transpose()
    }

    /// It takes no cached answer, since that would have the rows of all shards.
    pub(super) async fn query_for_backup(
        &mut self,
        Share { cluster, position, shards }: Share,
        statement: &Prepared,
        params: &[Value],
    ) -> Result<Rows> {
        if !self.is_read_only() || self.has_changed_anything() {
            return Err(invalid("needs a read-only transaction"));
        }
        if self.worker.stream().head().state.id != Some(cluster) {
            return Err(invalid("is of another cluster"));
        }
        let step = if self.pinned_catalog().is_some() {
            Some(self.data().workspace.step().clone()).filter(|it| it.position == position)
        } else if position <= self.worker.latest().await?.position {
            self.worker.step_at(position).await?
        } else {
            None
        };
        let gone = || {
            Error::new(
                SqlState::SERIALIZATION_FAILURE,
                format!("position {position} cannot be read here"),
            )
        };
        self.pin(step.ok_or_else(gone)?);
        self.data().workspace.keep_for_backup(shards);
        // To admit the statement as others are could refresh the snapshot, for a table that follows an upstream.
        let binding = self.current_binding(statement).await?;
        if let Some(tables) = &binding.followed {
            tables.check_snapshot(self.data().workspace.step())?;
        }
        self.check_only_reads(&binding)?;
        let context = Context::new(params, self.now());
        self.begin_statement(false).query(binding.form(false), &context).await.map(Rows::streamed)
    }
}
