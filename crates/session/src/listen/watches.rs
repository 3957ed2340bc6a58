//! A session's watches. Each remembers the answer that its client has, and is sent what differs from the latest.

use std::sync::Arc;

use weir_txn::statement::Binding;
use weir_types::{Error, Json, Lease, Position, Result, SqlState};

use super::delta::JsonRows;
use super::limits::{MAX_QUERY_BYTES, WATCH_BYTES};
use super::mailbox::Mailbox;
use super::shapes::{Shape, no_longer_shared};
use super::topics::{Latest, Subscription, Topics};
use super::{Action, check_channel};
use crate::configure::VisibleSettings;
use crate::{Session, literals};

/// A watch whose transaction has yet to commit.
pub struct Request {
    topics: Arc<Topics>,
    channel: Arc<str>,
    query: (Arc<Shape>, Arc<str>),
    /// Has all that its first answer must have of any upstream's commits.
    least: Position,
    settings: Box<VisibleSettings>,
    lease: Lease,
}

impl Request {
    pub fn start(self, mailbox: &Arc<Mailbox>, id: i64, floor: Position) -> Watch {
        let Request { topics, channel, query, least, settings, lease } = self;
        let subscription = topics.subscribe(query, (mailbox.clone(), id), floor.max(least));
        Watch { channel, subscription, settings: Some(settings), sent: None, _lease: lease }
    }
}

pub struct Watch {
    pub channel: Arc<str>,
    subscription: Subscription,
    /// Those that it was made with, in case a migration has its query read them.
    settings: Option<Box<VisibleSettings>>,
    sent: Option<Arc<JsonRows>>,
    _lease: Lease,
}

pub struct News {
    pub position: Position,
    pub payload: String,
    /// Whether it tells of an error, which ends the watch.
    pub is_last: bool,
}

impl Watch {
    pub fn take_news(&mut self, id: i64) -> Option<News> {
        let Latest { position, mut rows, change } = self.subscription.latest()?;
        let must_part = rows.as_ref().is_err_and(|error| *error == no_longer_shared());
        if let Some(settings) = self.settings.take_if(|_| must_part) {
            let own = self.subscription.for_one(*settings, position);
            rows = Err(own.map(|own| self.subscription = own).err()?);
        }
        let is_last = rows.is_err();
        let members: Arc<str> = match rows {
            Ok(rows) => match (self.sent.replace(rows.clone()), change) {
                (Some(sent), _) if Arc::ptr_eq(&sent, &rows) => return None,
                (Some(sent), Some((from, change))) if Arc::as_ptr(&sent) == from.as_ptr() => change,
                (sent, _) => rows.since(sent.as_deref())?.into(),
            },
            Err(error) => {
                let (code, message) = (error.code.as_str(), Json::String(error.message[..].into()));
                format!("\"error\":{{\"code\":\"{code}\",\"message\":{message}}}").into()
            }
        };
        let payload = format!("{{\"watch\":{id},\"position\":{},{members}}}", position.0);
        Some(News { position, payload, is_last })
    }
}

impl Session {
    /// `weir_watch`. A batch that is run again gives the same ids.
    pub(crate) async fn watch(&mut self, channel: &str, text: &str) -> Result<i64> {
        let channel = check_channel(Some(channel))?;
        if text.len() > MAX_QUERY_BYTES {
            let message = format!("a watched query can have at most {MAX_QUERY_BYTES} bytes");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let lease = self
            .worker
            .session_budget()
            .charge(WATCH_BYTES + size_of::<VisibleSettings>() + text.len())?;
        let ((shape, binding), guard) = (self.shape_of(text).await?, self.guard.clone());
        let (query, mut least) = ((shape, text.into()), self.floor);
        if let Some(tables) = &binding.followed {
            least =
                guard.run(Box::pin(self.await_upstream((&binding, tables), least, false))).await?;
        }
        let own = self.listening.get_or_insert_default();
        let known = own.channels.get_key_value(channel).map(|(known, _)| known.clone());
        let id =
            own.last_watch + self.transaction.as_ref().map_or(0, |open| open.actions.watches) + 1;
        let (topics, channel) = (self.worker.topics().clone(), known.unwrap_or(channel.into()));
        let settings = Box::new(self.visible_settings());
        let request = Request { topics, channel, query, least, settings, lease };
        self.record(Action::Watch(id, request), 0)?;
        Ok(id)
    }

    /// `weir_unwatch`. Says whether there was such a watch.
    pub(crate) fn unwatch(&mut self, id: i64) -> Result<bool> {
        let (Some(own), Some(open)) = (&self.listening, &self.transaction) else {
            return Ok(false);
        };
        let is_pending = id > own.last_watch && id <= own.last_watch + open.actions.watches;
        let exists =
            (is_pending || own.watches.contains_key(&id)) && !open.actions.ended.contains(&id);
        if exists {
            self.record(Action::Unwatch(id), 0)?;
        }
        Ok(exists)
    }

    /// The shape of `text`, with its keys lifted out if that can be done.
    async fn shape_of(&mut self, text: &str) -> Result<(Arc<Shape>, Arc<Binding>)> {
        if let Some(template) = literals::lift(text)
            && let Ok(shape) = self.shape_with(&template).await
        {
            return Ok(shape);
        }
        let whole = literals::Template { text: text.to_owned(), ..Default::default() };
        // A position in that text would be taken for one in the statement.
        self.shape_with(&whole).await.map_err(|mut error| {
            error.position = None;
            error
        })
    }

    async fn shape_with(
        &mut self,
        template: &literals::Template<'_>,
    ) -> Result<(Arc<Shape>, Arc<Binding>)> {
        let [source] = &*self.parse(&template.text, &template.types).await? else {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "cannot watch multiple commands"));
        };
        let binding = self.bind_source(source, &self.catalog()).await?;
        if binding.params.len() != template.literals.len()
            || self.values_of(template, &binding.params).is_none()
        {
            return Err(Error::new(SqlState::UNDEFINED_PARAMETER, "there is no parameter $1"));
        }
        let (topics, identity) = (self.worker.topics(), self.identity());
        let suits = |shape: &Shape| {
            !binding.reads_settings() && shape.suits(source, &self.settings.current, identity)
        };
        if let Some(shape) = topics.find_shape(source.parsed.text(), suits) {
            return Ok((shape, binding));
        }
        let (settings, budget) = (self.visible_settings(), self.worker.session_budget());
        let shape = Shape::new(source.clone(), &binding, (settings, identity), budget)?;
        let shape = Arc::new(shape);
        if suits(&shape) {
            topics.add_shape(&shape);
        }
        Ok((shape, binding))
    }
}
