//! Statements that are parsed, bound and run in one go, as most drivers send all that have parameters.
//!
//! A migration may take effect between the Parse and the run, and change the statement's columns or the
//! types of its parameters. Its client has prepared nothing, and must not be told to prepare it again. So
//! the answer to its Describe is held back until it has run, and until then it may be bound anew.
//! No client can tell, since none may wait for an answer before it has sent a Flush or a Sync.

use weir_session::{Format, Outcome, Portal, Prepared};
use weir_types::Result;

use crate::backend::Signal;
use crate::connection::Connection;
use crate::frontend::{Bind, Message, Target};
use crate::statement::{MAX_REBINDS, Ran};

/// The parameters of a longer Bind are not decoded again, and so keep their types.
const KEPT_BIND_BYTES: usize = 16 << 10;

/// The statement that was parsed last, while nothing has followed but a Bind of it and Describes.
pub(crate) struct Tentative {
    name: String,
    portal: Option<String>,
    /// The Bind, if it has parameters whose types were inferred, and has all of those as text.
    bind: Option<Vec<u8>>,
    owed: Option<Description>,
    /// Whether the answer to the Bind is held back too, behind that of a Describe which came before it.
    owes_bind: bool,
}

#[derive(Clone, Copy)]
enum Description {
    OfStatement,
    OfPortal,
    /// Of the statement, and then of the portal.
    Both,
}

impl Tentative {
    pub(crate) fn new(name: &str) -> Tentative {
        Tentative { name: name.to_owned(), portal: None, bind: None, owed: None, owes_bind: false }
    }

    pub(crate) fn note_bind(&mut self, bind: &Bind, frame: &[u8], statement: &Prepared) {
        let mut inferred =
            (0..bind.parameter_count).filter(|&n| statement.infers_param(n)).peekable();
        let is_open = inferred.peek().is_some()
            && inferred.all(|index| bind.parameter_formats.get(index) == Format::Text);
        self.portal = Some(bind.portal.to_owned());
        self.bind = (is_open && frame.len() <= KEPT_BIND_BYTES).then(|| frame.to_vec());
    }

    /// Says whether the answer to a Bind that has succeeded is put off.
    pub(crate) fn puts_off_bind(&mut self) -> bool {
        self.owes_bind = self.owed.is_some();
        self.owes_bind
    }

    /// The Bind has failed after all, so only a Describe from before it is still answered.
    pub(crate) fn forget_bind(&mut self) {
        self.owed = std::mem::take(&mut self.owes_bind).then_some(Description::OfStatement);
    }
}

impl Connection {
    /// Whether handling `message` takes the unnamed statement, be it only to give an answer that has been put off.
    pub(crate) fn needs_unnamed(&self, message: &Message) -> bool {
        let tentative = self.tentative.as_ref().filter(|it| it.name.is_empty());
        match message {
            Message::Bind(Bind { statement: "", .. })
            | Message::Describe(Target::Statement("")) => true,
            Message::Execute { portal, .. } => tentative
                .is_some_and(|it| it.owed.is_some() && it.portal.as_deref() != Some(portal)),
            Message::Describe(_) => tentative.is_some(),
            _ => tentative.is_some_and(|it| it.owed.is_some()),
        }
    }

    /// Must see every message before it is handled. Says whether it is a Describe that has been put off.
    pub(crate) fn puts_off(&mut self, message: &Message) -> Result<bool> {
        let Some(tentative) = &mut self.tentative else { return Ok(false) };
        let Tentative { name, portal, owed, .. } = &mut **tentative;
        let description = match (message, portal.as_deref(), &owed) {
            (Message::Bind(bind), None, _) if bind.statement == name => return Ok(false),
            (Message::Execute { portal, .. }, Some(own), _) if *portal == own => return Ok(false),
            (Message::Describe(Target::Portal(portal)), Some(own), None) if *portal == own => {
                Some(Description::OfPortal)
            }
            (
                Message::Describe(Target::Portal(portal)),
                Some(own),
                Some(Description::OfStatement),
            ) if *portal == own => Some(Description::Both),
            (Message::Describe(Target::Statement(other)), _, None) if other == name => {
                Some(Description::OfStatement)
            }
            _ => None,
        };
        // A statement that has no columns never will, and a COPY must be described before it begins.
        if description.is_some() && self.session.statement(name)?.columns().is_some() {
            *owed = description;
            return Ok(true);
        } else if let Some(Description::OfPortal) = description {
            return Ok(false);
        }
        self.end_tentative().map(|()| false)
    }

    /// Gives the answers that have been put off, for a statement that is not run next after all.
    pub(crate) fn end_tentative(&mut self) -> Result<()> {
        let Some(tentative) = self.tentative.take() else { return Ok(()) };
        let Tentative { name, portal, owed, owes_bind, .. } = *tentative;
        if let Some(Description::OfStatement | Description::Both) = owed {
            self.describe(Target::Statement(&name))?;
        }
        if owes_bind {
            self.wire.output.signal(Signal::BindComplete);
        }
        if let (Some(Description::OfPortal | Description::Both), Some(portal)) = (owed, portal) {
            self.describe(Target::Portal(&portal))?;
        }
        Ok(())
    }

    /// Runs the portal of a tentative statement.
    pub(crate) async fn start_tentative(
        &mut self,
        tentative: &Tentative,
        portal: &mut Portal,
    ) -> Result<Outcome> {
        let repeats = self.transcript.repeats();
        let result = self.run_until_current(tentative, portal).await;
        // After a batch has been run again, an error may be that of an earlier statement.
        if result.is_ok() || self.transcript.repeats() == repeats {
            self.settle(tentative, portal);
        }
        result
    }

    async fn run_until_current(
        &mut self,
        tentative: &Tentative,
        portal: &mut Portal,
    ) -> Result<Outcome> {
        for _ in 0..MAX_REBINDS {
            let statement = portal.statement.clone();
            statement.set_params_open(tentative.bind.is_some());
            let ran = self.start_portal(portal).await;
            statement.set_params_open(false);
            match ran? {
                Ran::Outdated => self.bind_anew(tentative, portal).await?,
                ran => return ran.or_outdated(),
            }
        }
        Err(Prepared::outdated())
    }

    /// Starts a block's portals before a message ends the tentative statement, whose own can still be bound anew.
    pub(crate) async fn start_portals_tentatively(&mut self) -> Result<()> {
        let Some(name) = self.tentative.as_ref().and_then(|it| it.portal.clone()) else {
            return self.start_portals().await;
        };
        for _ in 0..MAX_REBINDS {
            match self.start_portals().await {
                Err(error) if error == Prepared::outdated() => {}
                started => return started,
            }
            let mut portal = self.session.take_portal(&name)?;
            if self.session.resume_portal(&name, &mut portal, 0).await.is_ok() {
                // It was an earlier portal that failed.
                self.session.open_portal(
                    &name,
                    portal.statement,
                    (portal.params, portal.formats),
                )?;
                break;
            }
            let tentative = self.tentative.take().expect("it has a portal");
            let bound = self.bind_anew(&tentative, &mut portal).await;
            self.tentative = Some(tentative);
            self.session.open_portal(&name, portal.statement, (portal.params, portal.formats))?;
            bound?;
        }
        Err(Prepared::outdated())
    }

    /// Gives the `portal` of a statement that a migration has outdated a new binding of that.
    async fn bind_anew(&mut self, tentative: &Tentative, portal: &mut Portal) -> Result<()> {
        let statement = portal.statement.clone();
        statement.set_params_open(tentative.bind.is_some());
        let successor = self.wire.meanwhile(self.session.bind_again(&statement)).await;
        statement.set_params_open(false);
        let successor = successor?;
        // A client that gave a format for each column has counted them.
        let columns = successor.columns().map_or(0, <[_]>::len);
        if portal.formats.count.is_some_and(|count| count != columns) {
            return Err(Prepared::outdated());
        }
        if let Some(frame) = &tentative.bind {
            portal.params = self.params_of(&Bind::of_frame(frame)?, &successor).await?;
        }
        self.session.keep_as(&tentative.name, successor.clone()).await?;
        self.note_parsed(&tentative.name);
        portal.statement = successor;
        Ok(())
    }

    /// Gives the answers that are owed.
    pub(crate) fn settle(&mut self, tentative: &Tentative, portal: &Portal) {
        if let Some(Description::OfStatement | Description::Both) = tentative.owed {
            self.describe_statement(&portal.statement);
        }
        if tentative.owes_bind {
            self.wire.output.signal(Signal::BindComplete);
        }
        if let Some(Description::OfPortal | Description::Both) = tentative.owed {
            self.describe_rows(&portal.statement, &portal.formats);
        }
    }
}
