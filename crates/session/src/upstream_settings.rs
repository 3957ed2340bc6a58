//! Refuses a statement of followed tables that [goes by](Styles) a setting whose value the session could not take from their upstream.

use weir_expr::Styles;
use weir_plan::{Catalog, Object, SubscriptionId};
use weir_txn::statement::{Binding, Outline, Prepared};
use weir_types::{Result, Type, Value};

use crate::Session;
use crate::literals::Template;

/// Whether another schema of its database has a relation with the name of one that `binding` uses.
fn has_namesake(binding: &Outline, catalog: &Catalog) -> bool {
    let database = Some(binding.path().database);
    let has_another = |object: &Object| {
        let own = catalog.belonging(object).schema;
        let mut others = catalog.namespaces().within(database).filter(|it| it.id != own);
        others.any(|it| catalog.named(it.id, object.name()).is_some())
    };
    binding.relations.ids().filter_map(|id| catalog.object(id)).any(has_another)
}

impl Session {
    /// The subscriptions whose settings `binding` must go by.
    fn upstreams_of<'a>(
        &self,
        binding: &'a Outline,
    ) -> impl Iterator<Item = SubscriptionId> + use<'a> {
        let tables = binding.followed.as_ref().filter(|_| !self.path().crosses_databases);
        tables.into_iter().flat_map(|it| it.subscriptions())
    }

    /// Fails if `binding` could mean something else than at the upstreams of its tables.
    #[inline]
    pub(crate) fn check_upstream_settings(&self, binding: &Binding) -> Result<()> {
        if !self.settings.has_unmet() {
            return Ok(());
        }
        let matters = |setting: Styles| {
            setting.meets(binding.styles)
                && (setting != Styles::SEARCH_PATH || has_namesake(binding, &binding.catalog))
        };
        self.upstreams_of(binding).try_for_each(|id| self.settings.check_inherited(id, matters))
    }

    /// Likewise for values that are given to it, and go by these `styles`.
    pub(crate) fn check_styles(&self, binding: &Outline, styles: Styles) -> Result<()> {
        let matters = |setting: Styles| setting.meets(styles);
        self.upstreams_of(binding).try_for_each(|id| self.settings.check_inherited(id, matters))
    }

    /// Likewise for the parameters of `statement` that come as `texts`.
    #[inline]
    pub fn check_parameters<'a>(
        &self,
        statement: &Prepared,
        texts: impl Iterator<Item = (&'a Type, &'a str)>,
    ) -> Result<()> {
        if !self.settings.has_unmet() {
            return Ok(());
        }
        let styles =
            texts.fold(Styles::NONE, |all, (ty, text)| all | Styles::of_input(ty, Some(text)));
        self.check_styles(&statement.last_binding(), styles)
    }

    /// The literals of `template` as values of these `types`, unless its own text must be bound to tell what they mean.
    pub(crate) fn values_of(&self, template: &Template, types: &[Type]) -> Option<Vec<Value>> {
        let is_in_doubt =
            |(ty, text): (&Type, &&str)| self.settings.lacks(Styles::of_input(ty, Some(text)));
        if self.settings.has_unmet() && types.iter().zip(&template.literals).any(is_in_doubt) {
            return None;
        }
        template.values(types, self.zone())
    }
}
