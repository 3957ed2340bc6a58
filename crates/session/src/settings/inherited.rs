//! The settings that a follower's session takes from its upstreams, so that its statements mean what they would there.
//!
//! It takes them once for each subscription. What its client or Weir's own defaults have set prevails.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_expr::Styles;
use weir_plan::SubscriptionId;
use weir_types::{Error, Result};
use weir_upstream::SessionDefault;

use super::{Settings, Values, definition, spelling};

/// What a session has taken so far.
#[derive(Clone, Default)]
pub(super) struct Inherited {
    subscriptions: Vec<SubscriptionId>,
    /// The first that any of them had for each name.
    defaults: BTreeMap<String, SessionDefault>,
    unmet: Vec<Unmet>,
}

/// A setting whose value the session could not take. No read of that subscription's tables may go by it, until the session has chosen its own.
#[derive(Clone)]
struct Unmet {
    subscription: SubscriptionId,
    name: String,
    wanted: SessionDefault,
    styles: Styles,
    /// What the session has instead, from another subscription.
    instead: Option<String>,
}

impl Settings {
    /// Whether it has taken the defaults of the subscription `id`.
    pub(crate) fn has_inherited(&self, id: SubscriptionId) -> bool {
        self.inherited.as_ref().is_some_and(|it| it.subscriptions.contains(&id))
    }

    /// Takes the `defaults` of a `subscription`.
    pub(crate) fn inherit(
        &mut self,
        subscription: SubscriptionId,
        defaults: Vec<(String, SessionDefault)>,
    ) {
        let inherited = Arc::make_mut(self.inherited.get_or_insert_default());
        inherited.subscriptions.push(subscription);
        for (name, wanted) in defaults {
            let first = inherited.defaults.entry(name.clone()).or_insert_with(|| wanted.clone());
            let taken =
                if let SessionDefault::Value(value) = first { Some(value.clone()) } else { None };
            if *first != wanted || matches!(wanted, SessionDefault::Lacking(_)) {
                let value = match &wanted {
                    SessionDefault::Lacking(value) => value.as_deref(),
                    _ => None,
                };
                let styles = Styles::of_setting(&name, value);
                inherited.unmet.push(Unmet { subscription, name, wanted, styles, instead: taken });
            } else if taken.is_some() {
                let all = [&mut self.initial, &mut self.lasting, &mut self.current].into_iter();
                all.filter(|it| !it.is_assigned(&name))
                    .for_each(|it: &mut Values| it.assign(&name, taken.clone()));
            }
        }
    }

    /// Whether there is any default that it could not take.
    #[inline]
    pub(crate) fn has_unmet(&self) -> bool {
        self.inherited.as_ref().is_some_and(|it| !it.unmet.is_empty())
    }

    /// Those for which it has not chosen a value either.
    fn unmet(&self) -> impl Iterator<Item = &Unmet> {
        let all = self.inherited.iter().flat_map(|it| &it.unmet);
        all.filter(|it| self.current.assigned(&it.name) == it.instead.as_deref())
    }

    /// Whether one of those decides any of these `styles`.
    pub(crate) fn lacks(&self, styles: Styles) -> bool {
        self.unmet().any(|it| it.styles.meets(styles))
    }

    /// Fails if one of those is of the subscription `id`, and what it decides `matters`.
    pub(crate) fn check_inherited(
        &self,
        id: SubscriptionId,
        matters: impl Fn(Styles) -> bool,
    ) -> Result<()> {
        let mut unmet = self.unmet().filter(|it| it.subscription == id && matters(it.styles));
        let Some(Unmet { name, wanted, .. }) = unmet.next() else { return Ok(()) };
        let (own, shown) = (definition(name).map_or("", |it| it.default), spelling(name));
        let (what, value) = match wanted {
            SessionDefault::Lacking(Some(value)) => {
                (format!("the upstream's {shown} = '{value}'"), own)
            }
            SessionDefault::Lacking(None) => {
                (format!("an upstream's {shown} that Weir's role there cannot see"), own)
            }
            SessionDefault::Value(value) if !name.contains('.') => {
                (format!("another upstream's {shown}"), &**value)
            }
            _ => (format!("another upstream's {shown}"), own),
        };
        Err(Error::unsupported(format_args!("a read of a followed table that goes by {what}")).with_hint(format!(
            "Choose a value by SET {shown} = '{value}', or for all new sessions by ALTER DATABASE ... SET."
        )))
    }
}
