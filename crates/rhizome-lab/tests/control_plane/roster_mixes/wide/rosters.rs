//! The checks that a node makes of each roster, at a reload and at a start.

use std::sync::Arc;

use rhizome_mesh::saved_epoch;
use rhizome_node::sans_io::{Knowledge, Outline, Past, check_reload, judge_roster};

use crate::roster_mixes::story::Story;
use crate::roster_mixes::{Breach, Seen};

impl Story {
    /// Whether a running node takes a roster. It must if that roster's witnesses are in office.
    pub fn takes_at_a_reload(&mut self, node: usize, number: usize) -> bool {
        let (this, next) = (&self.net.nodes[node], Arc::clone(&self.editions[number].roster));
        let (Some(mesh), Some(_)) = (&this.mesh, &this.store) else { return true };
        // A producer that is replaced may have signed past the end of its term.
        let may_disown = self.cast.kind.is_sole();
        let verdict = check_reload(self.net.now, mesh, &this.disk.ledger, &next, may_disown);
        let Err(error) = verdict else {
            self.net.nodes[node].disk.roster = Some(next);
            return true;
        };
        self.log(format_args!("{node} refuses roster {number}: {error:?}"));
        self.count(Seen::RefusedRosters);
        let is_in_force = number + 1 == self.editions.len()
            && self.settled().is_some_and(|office| self.last().wishes == [office.weights.clone()]);
        self.note(Breach::RosterRefused.unless(!is_in_force, || format!("{node}: {error:?}")));
        false
    }

    /// Whether a node starts with the roster that it has.
    pub fn takes_at_a_start(&mut self, node: usize) -> bool {
        let this = &mut self.net.nodes[node];
        if this.store.is_none() {
            return true;
        }
        let (disk, next) = (&mut this.disk, &this.config.roster);
        let last = disk.roster.as_deref().map(Outline::of);
        let (ledger, epoch) = (&disk.ledger, saved_epoch(&disk.epoch));
        match judge_roster(next, &Past { last, ledger, epoch, knowledge: Knowledge::Starting }) {
            Ok(()) => {
                disk.roster = Some(Arc::clone(next));
                true
            }
            // The operator writes only rosters that are safe.
            Err(error) => {
                self.note(Err((Breach::StartRefused, format!("{node}: {error:?}"))));
                false
            }
        }
    }
}
