//! The simple query protocol: a text of any number of statements, which are one implicit transaction.

use std::sync::Arc;

use weir_session::{Company, Outcome, Prepared, Source};
use weir_types::{Error, Result, SqlState, Value};

use crate::connection::Connection;
use crate::statement::{MAX_REBINDS, Ran, Request};

impl Connection {
    pub(crate) async fn query(&mut self, text: &str) -> Result<()> {
        self.session.close_statement("");
        self.session.close_portal("");
        if let Some((statement, params)) = self.session.parse_read(text).await
            && self.try_query(&statement, &params, Company::Alone).await?
        {
            return self.sync().await;
        }
        let script = self.wire.meanwhile(self.session.parse(text, &[])).await?;
        self.wire.note_trees(self.session.parsing_room());
        let company = if script.len() == 1 { Company::Alone } else { Company::Batch };
        if company == Company::Batch {
            self.session.begin_script();
        }
        for (nth, source) in script.iter().enumerate() {
            self.look_ahead_in_script(script[nth..].iter().map(|it| it.parsed.text()));
            self.query_one(source, company).await?;
        }
        self.sync().await
    }

    async fn query_one(&mut self, source: &Arc<Source>, company: Company) -> Result<()> {
        // The client has not been told the columns yet, so they are free to change.
        for _ in 0..MAX_REBINDS {
            let statement = self.wire.meanwhile(self.session.bind(source)).await?;
            if !statement.params().is_empty() {
                return Err(Error::new(SqlState::UNDEFINED_PARAMETER, "there is no parameter $1"));
            }
            if self.try_query(&statement, &[], company).await? {
                return Ok(());
            }
        }
        Err(Prepared::outdated())
    }

    /// Runs and answers one statement of a simple query, unless it is outdated. Says whether it did.
    async fn try_query(
        &mut self,
        statement: &Arc<Prepared>,
        params: &[Value],
        company: Company,
    ) -> Result<bool> {
        let request = Request::simple(statement, params);
        let ran = match self.session.try_execute(statement, params, company) {
            Some(rows) => Ran::Done(Outcome::Rows(rows)),
            None if statement.is_copy_in() => {
                Box::pin(self.run_copy(request, Some(company))).await?
            }
            None => self.run(request, company).await?,
        };
        let Ran::Done(outcome) = ran else { return Ok(false) };
        self.reply(request, outcome, None).await.map(|_| true)
    }
}
