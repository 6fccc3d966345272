//! Changing the roster and the pins of a running node.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rhizome_mesh::{Pin, Roster, RosterError, SiftedEntry};
use serde::Deserialize;
use tracing::error;

use crate::roster_file::{RosterFiles, forget_given_roster};
use crate::runtime::{Driver, Shared};
use crate::sans_io::Standpoint;
use crate::store::{GivenRoster, SaveError, Store};
use crate::{ConfigError, Node, ReloadError, Reloaded, RosterSource, Settings};

/// How a roster is taken.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReloadOptions {
    // `rhizome reload` says why this is off.
    /// Takes the roster even if it [disowns](crate::ConfigError::Disowning) blocks. Nodes that lack those report gaps.
    pub disown: bool,
    // `rhizome reload` says why this is off.
    /// A reload takes the roster file even in place of a roster that was [given](Node::give_roster), or has a higher number.
    pub replace: bool,
    /// Only says what would change, or why the roster would be refused.
    pub dry_run: bool,
}

/// What a node does to a roster that a client [gives](Node::give_roster_as) it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RosterEdits {
    /// [Sifts](Roster::sift_next_after) the entries, with this seed for the newcomers' salts.
    pub sift_with: Option<[u8; 32]>,
    /// For sifting: the highest height that may be signed before every node has this roster. Without it the node goes by
    /// the blocks that it holds, which others may lack or have pruned.
    pub signed_up_to: Option<u64>,
    /// Gives the roster this [number](Roster::with_number), in place of any in its text.
    pub number: Option<u64>,
}

const DISOWNING: ReloadOptions = ReloadOptions { disown: true, replace: false, dry_run: false };

struct Change {
    roster: Option<Roster>,
    pins: Option<Vec<Pin>>,
    given: Given,
}

/// What a change does to the [`GivenRoster`] in the data directory.
enum Given {
    Leave,
    Forget,
    Save(RosterFiles),
}

impl Node {
    /// The roster in force.
    pub fn roster(&self) -> Arc<Roster> {
        self.0.transport.roster()
    }

    /// Reads the roster file and the pins of the settings file again, and changes to both or neither.
    /// It refuses a roster that [disowns](crate::ConfigError::Disowning) blocks which the node holds.
    /// A roster that was [given](Self::give_roster) stays, and a file that has been edited since is [refused](ConfigError::EditedFile).
    pub async fn reload(&self) -> Result<Reloaded, ReloadError> {
        self.reload_with(ReloadOptions::default()).await
    }

    /// Like [`reload`](Self::reload), even if the roster disowns blocks. Nodes that lack those report gaps.
    pub async fn reload_disowning(&self) -> Result<Reloaded, ReloadError> {
        self.reload_with(DISOWNING).await
    }

    /// Like [`reload`](Self::reload), with every choice.
    pub async fn reload_with(&self, options: ReloadOptions) -> Result<Reloaded, ReloadError> {
        let one_at_a_time = self.0.roster_files.lock().await;
        let files = one_at_a_time.clone().ok_or(ReloadError::NoFile)?;
        let pins_file = self.0.pins_file.clone();
        let read = move || {
            let pins = pins_file.map(Settings::read).transpose()?.map(|settings| settings.pins);
            let (roster, given) = match files.read()? {
                (roster, RosterSource::Operator) => (roster, Given::Leave),
                (roster, RosterSource::EditedFile) => (roster, Given::Forget),
                _ if options.replace => (files.read_file()?, Given::Forget),
                (roster, RosterSource::Client) => (roster, Given::Leave),
                (_, RosterSource::ClientDespiteEdit) => return Err(ConfigError::EditedFile.into()),
            };
            Ok(Change { roster: Some(roster), pins, given })
        };
        self.install(aside(read).await?, options).await
    }

    /// Changes to the roster in these bytes of a roster file, as `PUT /v1/roster` does. The data directory keeps it, and
    /// every start and reload takes it until the operator [replaces](ReloadOptions::replace) it.
    ///
    /// If the future is dropped early, the roster may be saved for the next start and not be in force.
    pub async fn give_roster(
        &self,
        toml: impl Into<Bytes>,
        options: ReloadOptions,
    ) -> Result<Reloaded, ReloadError> {
        Ok(self.give_roster_as(toml, RosterEdits::default(), options).await?.0)
    }

    /// Like [`give_roster`](Self::give_roster), after these edits. It also returns the entries that sifting has found bad.
    pub async fn give_roster_as(
        &self,
        toml: impl Into<Bytes>,
        edits: RosterEdits,
        options: ReloadOptions,
    ) -> Result<(Reloaded, Vec<SiftedEntry>), ReloadError> {
        let (toml, one_at_a_time) = (toml.into(), self.0.roster_files.lock().await);
        let (files, last) = (one_at_a_time.clone().ok_or(ReloadError::NoFile)?, self.roster());
        let shared = Arc::clone(&self.0.shared);
        let read = move || {
            let (roster, sifted) = match edits.sift_with {
                Some(seed) if options.disown => last.sift_next(&toml, seed)?,
                Some(seed) => sift(&last, (&toml, seed), edits.signed_up_to, &shared.store)?,
                None => (Roster::from_bytes(&toml)?, Vec::new()),
            };
            Ok::<_, RosterError>((
                edits.number.into_iter().fold(roster, Roster::with_number),
                sifted,
            ))
        };
        let (roster, sifted) = aside(read).await??;
        // A refusal is the caller's alone to hear of. Unlike a bad file, it leaves nothing for the next start to trip on.
        let change = Change { roster: Some(roster), pins: None, given: Given::Save(files) };
        Ok((self.apply(change, options).await?, sifted))
    }

    /// Changes to another roster of the same network. Blocks go on flowing, and cut-offs stay with
    /// their keys. Other nodes need not change at the same moment. It refuses a roster that
    /// [disowns](crate::ConfigError::Disowning) blocks which the node holds, or that [needs](crate::ConfigError::GenesisNeeded)
    /// a [`genesis`](Roster::with_genesis). The node does not keep the roster for its next start.
    pub async fn set_roster(&self, roster: Roster) -> Result<Reloaded, ReloadError> {
        self.set_peers(Some(roster), None, ReloadOptions::default()).await
    }

    /// Like [`set_roster`](Self::set_roster), even if the roster disowns blocks. Nodes that lack those report gaps.
    pub async fn set_roster_disowning(&self, roster: Roster) -> Result<Reloaded, ReloadError> {
        self.set_peers(Some(roster), None, DISOWNING).await
    }

    /// Replaces the [pins](crate::Config::pins). Links whose pins are the same stay up.
    pub async fn set_pins(&self, pins: Vec<Pin>) -> Result<Reloaded, ReloadError> {
        self.set_peers(None, Some(pins), ReloadOptions::default()).await
    }

    async fn set_peers(
        &self,
        roster: Option<Roster>,
        pins: Option<Vec<Pin>>,
        options: ReloadOptions,
    ) -> Result<Reloaded, ReloadError> {
        let _one_at_a_time = self.0.roster_files.lock().await;
        self.install(Ok(Change { roster, pins, given: Given::Leave }), options).await
    }

    async fn install(
        &self,
        change: Result<Change, ReloadError>,
        options: ReloadOptions,
    ) -> Result<Reloaded, ReloadError> {
        let outcome = async { self.apply(change?, options).await }.await;
        if options.dry_run {
            return outcome;
        }
        let error = outcome.as_ref().err().map(ToString::to_string);
        self.0.shared.packets.tell(|driver| driver.roster_error = error);
        outcome.inspect_err(|error| error!(%error, "refused a roster or pins; the old ones stay"))
    }

    /// The disk comes after every check and before the mesh. So no start finds a roster that was refused, or one older
    /// than the node has acted on.
    async fn apply(
        &self,
        Change { roster, pins, given }: Change,
        options: ReloadOptions,
    ) -> Result<Reloaded, ReloadError> {
        let (transport, shared) = (&self.0.transport, Arc::clone(&self.0.shared));
        let roster = roster.map(Arc::new);
        let tried = transport.change_peers(roster.clone(), pins.clone(), true).await?;
        if let Some(next) = &roster {
            check_number(&self.roster(), next, &given, options)?;
        }
        self.check(roster.clone(), pins.clone(), options.disown).await?;
        if options.dry_run {
            if let Given::Save(files) = given {
                aside(move || files.edition()).await??;
            }
            return Ok(tried);
        }
        match (given, roster.clone()) {
            (Given::Leave, _) | (_, None) => {}
            (Given::Forget, _) => {
                aside(move || forget_given_roster(&shared.store)).await?.map_err(refusal)?
            }
            (Given::Save(files), Some(roster)) => {
                aside(move || save_given_roster(&shared, &files, &roster)).await??;
            }
        }
        let was_judged = roster.is_some();
        let reloaded = transport.change_peers(roster, pins, false).await?;
        if was_judged {
            self.0.shared.packets.tell(|driver| driver.mesh.end_defence());
            self.0.shared.notes.remember_roster(self.roster());
            // The roster is in force whatever the disk says. After a failure the notes thread tries again.
            let shared = Arc::clone(&self.0.shared);
            let _ = aside(move || shared.notes.flush_roster(&shared.store)).await?;
        }
        Ok(reloaded)
    }

    /// The checks that a node adds to its transport's.
    async fn check(
        &self,
        roster: Option<Arc<Roster>>,
        pins: Option<Vec<Pin>>,
        may_disown: bool,
    ) -> Result<(), ReloadError> {
        let look = |driver: &mut Driver| {
            let ledger = Arc::new(driver.host.store().ledger().clone());
            (Standpoint::of(driver.now(), &driver.mesh), ledger, driver.mesh.config().clone())
        };
        let (standpoint, ledger, mut next) =
            self.0.transport.ask(look).await.map_err(rhizome_transport::ReloadError::from)?;
        let insists_on_copies = self.0.insists_on_copies;
        let check = move || {
            if let Some(roster) = roster {
                standpoint.check(&ledger, &roster, may_disown)?;
                next.roster = roster;
            }
            next.pins = pins.unwrap_or(next.pins);
            crate::confirmability::check(&next, insists_on_copies)
        };
        Ok(aside(check).await??)
    }
}

/// Sifts the roster that follows the `last`. With no height `signed_up_to`, a member keeps its last keys only where this
/// node would otherwise refuse the roster. So whatever 0.6.0 takes comes out alike in both releases.
fn sift(
    last: &Roster,
    (toml, seed): (&[u8], [u8; 32]),
    signed_up_to: Option<u64>,
    store: &Store,
) -> Result<(Roster, Vec<SiftedEntry>), RosterError> {
    let sifted = last.sift_next_after(toml, seed, |_| signed_up_to.unwrap_or(0))?;
    if signed_up_to.is_some() {
        return Ok(sifted);
    }
    let ledger = store.ledger().clone();
    let disowned = ledger.disowned_by(&sifted.0).filter(|block| !block.is_disowned_by(last));
    let highest =
        BTreeMap::from_iter(disowned.filter_map(|block| Some((block.producer()?, block.height))));
    if highest.is_empty() {
        return Ok(sifted);
    }
    last.sift_next_after(toml, seed, |member| highest.get(member).copied().unwrap_or(0))
}

/// An operator's edit of one address keeps the number. Two rosters with one number from a client are a mistake, as are
/// two clients.
fn check_number(
    last: &Roster,
    next: &Roster,
    given: &Given,
    options: ReloadOptions,
) -> Result<(), ReloadError> {
    let is_older = next.number() < last.number();
    let is_refused = if let Given::Save(_) = given {
        is_older
            || (last.number() > 0
                && next.number() == last.number()
                && next.digest() != last.digest())
    } else {
        is_older && !options.replace
    };
    if is_refused {
        return Err(ReloadError::Older { given: next.number(), in_force: last.number() });
    }
    Ok(())
}

fn save_given_roster(
    shared: &Shared,
    files: &RosterFiles,
    roster: &Roster,
) -> Result<(), ReloadError> {
    let given = GivenRoster { replaces: files.edition()?, text: roster.to_toml() };
    // A start compares its roster with the last one that the disk knows, and might refuse two steps at once.
    shared.notes.flush_roster(&shared.store).map_err(ReloadError::Disk)?;
    given.save(shared.store.disk()).map_err(refusal)
}

fn refusal(error: SaveError) -> ReloadError {
    match error {
        SaveError::NotSaved(error) => ReloadError::Disk(error),
        SaveError::InDoubt(error) => ReloadError::InDoubt(error),
    }
}

/// Runs work on a thread of its own.
pub(crate) async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> T + Clone + Send + 'static,
) -> Result<T, ReloadError> {
    Ok(rhizome_transport::aside(work).await.map_err(rhizome_transport::ReloadError::from)?)
}
