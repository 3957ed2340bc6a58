//! Routines: the functions that users write in SQL.
//!
//! No plan calls one. The binder puts its body in place of each call, so the rest of Weir sees only ordinary queries.

use serde::{Deserialize, Serialize};
use weir_types::{RoutineId, Type};

use crate::{Belonging, Definition, Names, ObjectId, SearchPath};

/// A function written in SQL. Several in one schema may share a name, if their inputs differ.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routine {
    /// Its identity, which outlives a replacement.
    pub id: RoutineId,
    /// Its name.
    pub name: String,
    /// Its schema and its owner.
    pub belongs: Belonging,
    /// Its inputs and outputs, as they were declared.
    pub parameters: Vec<Parameter>,
    /// The type of its result, or of each of its rows.
    pub returns: Returns,
    /// Whether it gives all the rows of its body, and not the first.
    pub returns_set: bool,
    /// Its query.
    pub body: RoutineBody,
    /// How many times it has been replaced.
    pub revision: u32,
    /// The `search_path` of the session that made it.
    pub makers_path: String,
    /// The one that it sets for its body, if any.
    pub own_path: Option<String>,
    /// Whether a NULL argument makes its result NULL, or empty.
    pub is_strict: bool,
    /// `immutable`, `stable` or `volatile`, as it was declared. Plans go by what its body really does.
    pub volatility: String,
    /// `safe`, `restricted` or `unsafe`. This and the next three are kept only for the system catalogs.
    pub parallel: String,
    /// What `COST` said.
    pub cost: Option<String>,
    /// What `ROWS` said.
    pub rows: Option<String>,
    /// Whether it was declared `LEAKPROOF`.
    pub is_leakproof: bool,
    /// What `COMMENT ON` said of it.
    pub comment: Option<String>,
}

/// An input or an output of a [`Routine`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parameter {
    /// Its name, which may be empty.
    pub name: String,
    /// Its type, without a modifier.
    pub ty: Type,
    /// Which way it goes.
    pub mode: ParameterMode,
    /// The SQL of the value that it has in a call that leaves it out.
    pub default: Option<String>,
}

/// Which way a [`Parameter`] goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterMode {
    /// An input.
    In,
    /// An array of all the remaining arguments.
    Variadic,
    /// An input and an output.
    InOut,
    /// An output.
    Out,
    /// A column of `RETURNS TABLE`.
    Table,
}

impl Parameter {
    /// Whether a call gives it a value.
    pub fn is_input(&self) -> bool {
        !matches!(self.mode, ParameterMode::Out | ParameterMode::Table)
    }

    /// Whether it is a column of the result.
    pub fn is_output(&self) -> bool {
        !matches!(self.mode, ParameterMode::In | ParameterMode::Variadic)
    }
}

/// What a [`Routine`] gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Returns {
    /// One value.
    Value(Type),
    /// A record of its output parameters, of which it has several.
    Outputs,
    /// A row of this table or view.
    RowOf(ObjectId),
}

/// The query of a [`Routine`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoutineBody {
    /// A string, whose names are resolved where it is called.
    Quoted(String),
    /// `RETURN` or `BEGIN ATOMIC`, whose names were resolved when it was made.
    Standard(Definition),
}

/// What the names in the body of a routine meant when a [`Definition`] inlined it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inlined {
    /// The routine.
    pub routine: RoutineId,
    /// Its revision then.
    pub revision: u32,
    /// Where the names were looked for, and where those of a later revision will be.
    pub path: SearchPath,
    /// What they stood for.
    pub vocabulary: Vec<Names>,
}

impl Routine {
    /// The parameters that a call gives values for.
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|it| it.is_input())
    }

    /// Their types, which tell it from others of its name.
    pub fn input_types(&self) -> impl Iterator<Item = &Type> {
        self.inputs().map(|it| &it.ty)
    }

    /// Whether those are `types`.
    pub fn takes(&self, types: &[Type]) -> bool {
        self.input_types().map(Type::oid).eq(types.iter().map(Type::oid))
    }

    /// The parameters that are columns of its result.
    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|it| it.is_output())
    }

    /// Its body, if the names in that are resolved for good.
    pub fn definition(&self) -> Option<&Definition> {
        if let RoutineBody::Standard(definition) = &self.body { Some(definition) } else { None }
    }

    /// Its name and input types, as messages give them.
    pub fn signature(&self) -> String {
        let types = Vec::from_iter(self.input_types().map(Type::to_string));
        format!("{}({})", self.name, types.join(","))
    }
}
