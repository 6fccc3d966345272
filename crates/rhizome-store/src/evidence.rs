//! The folder `evidence`: a copy of each producer's first cases, for people and their tools.
//!
//! The log has the evidence, so a file that is lost or damaged is written again. Up to format 9 the files were all that
//! there was, so the log takes in each case that it lacks. `PRODUCER-HEIGHT` has both headers, one to a line in hex.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use rhizome_mesh::{Conflict, EVIDENCE_PER_PRODUCER, PublicKey, Ristretto, SignedHeader};
use tracing::warn;

use super::lookup::{Lookup, unreadable};
use super::{EVIDENCE, NEW, Store, later_formats};

const MAX_FILE_BYTES: usize = 2048;

/// How far the folder and the log agree.
#[derive(Default)]
pub(super) struct Folder {
    /// The log has every case that a file had at the start.
    is_imported: bool,
    /// The files that hold no true case, unless one has been written there since.
    damaged: BTreeSet<String>,
    /// The files that are known to be right.
    written: BTreeSet<String>,
}

impl Store {
    /// One case for each producer and height, oldest first. It is an error if a file that cannot be read may hold another.
    pub fn evidence(&self) -> io::Result<Vec<Conflict>> {
        self.import_evidence(&mut self.evidence.lock())?;
        Ok(self.cases().into_iter().map(|(_, case)| case).collect())
    }

    /// Brings the log and the folder into line. An error is among [`Self::file_errors`] until a later call succeeds.
    pub fn file_evidence(&self) -> io::Result<()> {
        let folder = &mut *self.evidence.lock();
        let imported = self.import_evidence(folder);
        let result = self.export_evidence(folder).and(imported);
        match (&result, folder.damaged.first()) {
            (Err(error), _) => self.report(EVIDENCE, format!("in the folder `{EVIDENCE}`: {error}")),
            (Ok(()), Some(name)) => self.report(
                EVIDENCE,
                format!("the file `{EVIDENCE}/{name}` is damaged, and no neighbour has sent its case; remove it and restart to end this report"),
            ),
            (Ok(()), None) => drop(self.file_errors.lock().remove(EVIDENCE)),
        }
        result
    }

    fn cases(&self) -> Vec<(PublicKey, Conflict)> {
        let (conflicts, mut known) = (self.ledger().conflicts(), BTreeSet::new());
        let cases = conflicts.into_iter().filter_map(|case| Some((case.culprit()?, case)));
        cases.filter(|(culprit, case)| known.insert((*culprit, case.height()))).collect()
    }

    fn import_evidence(&self, folder: &mut Folder) -> io::Result<()> {
        if folder.is_imported {
            return Ok(());
        }
        let mut files = match self.disk.list(EVIDENCE).into() {
            Lookup::Found(files) => BTreeMap::from_iter(files),
            Lookup::Absent => BTreeMap::new(),
            Lookup::Damaged(error) | Lookup::Unknown(error) => return Err(error),
        };
        for (culprit, case) in self.cases() {
            files.remove(&file_name(culprit, &case));
        }
        let mut result = Ok(());
        for name in files.into_keys().filter(|name| !name.ends_with(NEW)) {
            let path = format!("{EVIDENCE}/{name}");
            let text = Lookup::from(self.disk.read(&path, MAX_FILE_BYTES));
            if matches!(&text, Lookup::Found(text) if is_of_later_format(&name, text)) {
                warn!("only a later release can read the file `{path}`, which stays for it");
                continue;
            }
            match text.parse(|text| parse(&text)) {
                // Releases up to 0.3.0 also kept two headers for one block, after an honest restart.
                Lookup::Found([first, second]) => self.commit(|staged| {
                    let case = Conflict::of(&first, &second);
                    let facts = case.map(|case| staged.ledger().quiet_conflict(&case));
                    facts.into_iter().flatten().for_each(|fact| staged.push(fact));
                })?,
                Lookup::Absent => {}
                Lookup::Damaged(_) => drop(folder.damaged.insert(name)),
                Lookup::Unknown(error) => result = Err(unreadable(&path, &error)),
            }
        }
        folder.is_imported = result.is_ok();
        result
    }

    fn export_evidence(&self, folder: &mut Folder) -> io::Result<()> {
        let mut counts = BTreeMap::<PublicKey, usize>::new();
        for (culprit, case) in self.cases() {
            let (count, name) = (counts.entry(culprit).or_default(), file_name(culprit, &case));
            *count += 1;
            if *count > EVIDENCE_PER_PRODUCER || folder.written.contains(&name) {
                continue;
            }
            let lines =
                case.headers().each_ref().map(|header| hex::encode(header.as_bytes()) + "\n");
            let (path, text) = (format!("{EVIDENCE}/{name}"), lines.concat().into_bytes());
            if !self.disk.read(&path, MAX_FILE_BYTES).is_ok_and(|found| found == text) {
                self.disk.replace(&path, &text)?;
                self.disk.sync_dir(EVIDENCE)?;
            }
            folder.damaged.remove(&name);
            folder.written.insert(name);
        }
        Ok(())
    }
}

fn file_name(culprit: PublicKey, case: &Conflict) -> String {
    format!("{}-{}", hex::encode(culprit), case.height())
}

fn lines(text: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    text.split(|&byte| byte == b'\n').filter_map(|line| hex::decode(line).ok())
}

/// No pruning removes a case's file, so such a one must not keep the node from going back.
fn is_of_later_format(name: &str, text: &[u8]) -> bool {
    let height = name.rsplit('-').next().and_then(|height| height.parse().ok());
    height.is_some_and(|height| {
        lines(text).any(|header| later_formats::unknown(height, &header).is_some())
    })
}

/// The signatures stand in for a checksum.
fn parse(text: &[u8]) -> Option<[SignedHeader; 2]> {
    let headers = lines(text).filter_map(|header| SignedHeader::parse_any(&header).ok());
    Vec::from_iter(headers.filter(SignedHeader::is_signed::<Ristretto>)).try_into().ok()
}
