//! The blocks that a roster disowns, and the document in the log which says that the operator knows of them.
//!
//! Its first line is the digest of the last roster in force. Each further line has the height and hash of a block which
//! that roster disowned. Up to format 9 it was the file `disowned`.

use std::collections::BTreeSet;
use std::io;

use rhizome_mesh::{Roster, SignedHeader};

use super::lookup::{Lookup, unreadable};
use super::outline::{MEMBERS, Outline};
use super::record::Topic;
use super::{Disk, Header, Ledger, Store};

const DISOWNED: &str = "disowned";
const MAX_BYTES: usize = 16 << 20;

impl Ledger {
    /// The blocks that are delivered or signed here, and that `roster` would not admit.
    pub fn disowned_by<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a Header> {
        let delivered = self.heights().filter_map(|height| self.delivered(height));
        delivered.chain(self.unfinished()).filter(|header| header.is_disowned_by(roster))
    }

    /// The heights of the blocks that `roster` disowns and the last roster in force on `disk` did not.
    pub fn newly_disowned(&self, roster: &Roster, disk: &dyn Disk) -> io::Result<Vec<u64>> {
        let logged = self.document(Topic::DISOWNED);
        let file = match logged.map_or_else(|| disk.read(DISOWNED, MAX_BYTES), Ok).into() {
            Lookup::Found(file) => file,
            Lookup::Unknown(error) if self.disowned_by(roster).next().is_some() => {
                return Err(unreadable(DISOWNED, &error));
            }
            Lookup::Absent | Lookup::Damaged(_) | Lookup::Unknown(_) => Vec::new(),
        };
        let file = String::from_utf8_lossy(&file);
        let known: BTreeSet<_> = file.lines().collect();
        // A block that was being stored during a reload has no line.
        if known.contains(roster.digest().as_str()) {
            return Ok(Vec::new());
        }
        let new = self.disowned_by(roster).filter(|header| !known.contains(line(header).as_str()));
        Ok(new.map(|header| header.height).collect())
    }
}

impl Header {
    /// Whether the header parses, and `roster` would not admit it.
    pub fn is_disowned_by(&self, roster: &Roster) -> bool {
        SignedHeader::parse(&self.signed).is_ok_and(|header| !header.fields().fits(roster))
    }
}

impl Store {
    /// Notes that `roster` is in force, so that a start needs no consent for the blocks that it disowns.
    pub fn remember_roster(&self, roster: &Roster) -> io::Result<()> {
        let lines: Vec<_> = self.ledger().disowned_by(roster).map(line).collect();
        let text = format!("{}\n{}\n", roster.digest(), lines.join("\n"));
        let documents = [(Topic::MEMBERS, Outline::encode(roster)), (Topic::DISOWNED, text.into())];
        self.commit(|staged| {
            for (topic, document) in documents {
                staged
                    .ledger()
                    .pages(topic, &document)
                    .into_iter()
                    .for_each(|page| staged.push(page));
            }
        })?;
        // Nothing reads these files any more.
        [MEMBERS, DISOWNED].iter().for_each(|name| drop(self.disk.remove(name)));
        Ok(())
    }
}

fn line(header: &Header) -> String {
    format!("{} {}", header.height, header.hash)
}
