//! Which views, enums, domains and routines an object depends on.

use std::collections::BTreeSet;

use weir_types::{EnumId, Type};

use crate::{Catalog, Definition, Inlined, Names, Object, ObjectId, Returns, View};

impl Catalog {
    /// `view` and all the views beneath it, each once.
    pub fn views_from<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a View> {
        self.views_through(view, |_| true)
    }

    /// The relations that the quoted bodies in the stored plan of a plain `view` read.
    pub fn read_by_quoted_bodies(&self, view: &View) -> BTreeSet<ObjectId> {
        let mut read = BTreeSet::new();
        for view in self.views_through(view, |it| !it.materialized) {
            let bodies = &view.definition.inlined;
            // Any of the others may have been called by a quoted one.
            let has_quoted = bodies.iter().any(|body| body.is_quoted(self));
            let named = bodies
                .iter()
                .filter(|_| has_quoted)
                .flat_map(|body| &body.vocabulary)
                .map(|it| it.of);
            read.extend(named.filter(|it| it.is_relation() && view.uses.contains(it)));
        }
        read
    }

    /// `view`, and those beneath it that are reached through views which are all `wanted`.
    fn views_through<'a>(
        &'a self,
        view: &'a View,
        wanted: fn(&View) -> bool,
    ) -> impl Iterator<Item = &'a View> {
        let (mut unvisited, mut seen) = (vec![view], BTreeSet::from([view.id]));
        std::iter::from_fn(move || {
            let view = unvisited.pop()?;
            unvisited.extend(view.uses.iter().filter_map(|used| match *used {
                ObjectId::View(id) if seen.insert(id) => {
                    self.view(id).map(|it| &**it).filter(|it| wanted(it))
                }
                _ => None,
            }));
            Some(view)
        })
    }

    /// Whether a statement may get another plan for `view` than the one that is stored, by its `search_path`.
    pub fn goes_by_path(&self, view: &View) -> bool {
        !view.materialized
            && self.views_from(view).any(|it| !it.materialized && it.definition.goes_by_path(self))
    }
}

impl Inlined {
    /// Whether its routine's body is a string, whose names are looked up anew, and not part of its definition.
    pub fn is_quoted(&self, catalog: &Catalog) -> bool {
        catalog.routine(self.routine).is_some_and(|it| it.definition().is_none())
    }
}

impl Definition {
    /// The names in its own text, and in the bodies that it has inlined.
    pub fn all_names(&self) -> impl Iterator<Item = &Names> {
        self.vocabulary.iter().chain(self.inlined.iter().flat_map(|body| &body.vocabulary))
    }

    /// The same, to change.
    pub fn all_names_mut(&mut self) -> impl Iterator<Item = &mut Names> {
        let inlined = self.inlined.iter_mut().flat_map(|body| &mut body.vocabulary);
        self.vocabulary.iter_mut().chain(inlined)
    }

    /// Whether it calls a routine whose body looks for a name on its caller's `search_path`.
    pub fn goes_by_path(&self, catalog: &Catalog) -> bool {
        self.inlined.iter().any(|Inlined { routine, vocabulary, .. }| {
            vocabulary.iter().any(|it| !it.is_off_path && it.of != ObjectId::Routine(*routine))
                && catalog
                    .routine(*routine)
                    .is_some_and(|it| it.definition().is_none() && it.own_path.is_none())
        })
    }

    /// Whether it names `id`, itself or through a routine.
    pub fn mentions(&self, id: ObjectId) -> bool {
        self.all_names().any(|names| names.of == id)
    }

    /// The enums that its own text names, or whose labels that reads.
    pub fn enums(&self) -> impl Iterator<Item = EnumId> {
        self.vocabulary.iter().filter_map(|names| match names.of {
            ObjectId::Enum(id) => Some(id),
            _ => None,
        })
    }
}

impl Object {
    /// The enums, domains and routines of its columns and of its definitions. A routine's relations count too.
    pub fn mentions(&self) -> BTreeSet<ObjectId> {
        let mut found = BTreeSet::new();
        let (types, definitions): (Vec<&Type>, Vec<&Definition>) = match self {
            Object::Table(table) => {
                let columns = || table.columns.iter().filter(|column| !column.is_vacant());
                found.extend(columns().filter_map(|column| column.domain).map(ObjectId::Domain));
                let defaults = columns().filter_map(|column| column.default_definition.as_ref());
                let generated = columns().flat_map(|it| &it.generated).map(|it| &it.definition);
                let checks = table.checks.iter().map(|check| &check.definition).chain(generated);
                (columns().map(|column| &column.ty).collect(), defaults.chain(checks).collect())
            }
            Object::Index(index) => (
                Vec::new(),
                index.written_condition().into_iter().map(|it| &it.definition).collect(),
            ),
            Object::View(view) => (
                view.query.columns.iter().map(|column| &column.ty).collect(),
                vec![&view.definition],
            ),
            Object::Routine(routine) => {
                let mut types = Vec::from_iter(routine.parameters.iter().map(|it| &it.ty));
                match &routine.returns {
                    Returns::Value(ty) => types.push(ty),
                    Returns::RowOf(relation) => _ = found.insert(*relation),
                    Returns::Outputs => {}
                }
                (types, routine.definition().into_iter().collect())
            }
            Object::Sequence(_) | Object::Enum(_) | Object::Domain(_) => return found,
        };
        let counts = |id: &ObjectId| !id.is_relation() || matches!(self, Object::Routine(_));
        let named = definitions.into_iter().flat_map(Definition::all_names).map(|names| names.of);
        found.extend(named.filter(counts));
        found.extend(types.into_iter().flat_map(Type::enums).map(ObjectId::Enum));
        found
    }
}
