//! What must hold throughout a history. A block is *young* at a node until 20 s before its `retain_seconds` end.

use std::time::Duration;

use rhizome_mesh::Time;

use super::plot::{NODES, STAKED};
use super::story::Story;
use super::{Breach, Judged};

const CHECK_EVERY: Duration = Duration::from_millis(500);
const YOUTH_MARGIN: Duration = Duration::from_secs(20);
const GAINS_WITHIN: Duration = Duration::from_secs(10);
/// "Ready" may lag by 5 s.
const READY_LAGS: Duration = Duration::from_secs(6);
const READY_WINDOW: usize = 64;

#[derive(Default)]
pub struct Watch {
    due: Time,
    nodes: [Watched; NODES],
}

#[derive(Default)]
struct Watched {
    floor: u64,
    /// The young blocks that the node lacked while it was owed some, and since when it has gained none of them.
    lacked: (Vec<u64>, Time),
}

impl Watch {
    /// The node has lost its disk.
    pub fn forget(&mut self, node: usize) {
        self.nodes[node] = Watched::default();
    }
}

impl Story {
    pub fn check(&mut self) -> Judged {
        let now = self.net.now;
        if now < self.watch.due {
            return Ok(());
        }
        self.watch.due = now + CHECK_EVERY;
        for (&slot, block) in self.blocks.iter_mut().filter(|(_, block)| block.settled_at.is_none())
        {
            let height = slot * self.plot.step;
            let holders = STAKED.filter(|&node| self.net.undelivered(node, [height]) == 0);
            block.settled_at = (holders.count() >= 4).then_some(now);
        }
        for node in 0..NODES {
            if self.is_running(node) {
                self.check_watermark(node)?;
                self.check_progress(node)?;
                self.check_answers(node)?;
            } else {
                self.watch.nodes[node].lacked = Default::default();
            }
        }
        Ok(())
    }

    /// Why `rhizome status` would not say "ready and healthy".
    pub fn ailment(&self, node: usize) -> Option<String> {
        let mesh = self.net.nodes[node].mesh.as_ref().expect("a running node");
        let epoch = mesh.epoch_status().filter(|epoch| {
            let lacks_office = epoch.is_witness && !epoch.is_in_office;
            epoch.is_changing
                || !epoch.absent.is_empty()
                || lacks_office
                || epoch.blocks_to_copy > 0
        });
        match mesh.older_blocks_lacked() {
            _ if !self.net.is_ready(node) => Some(format!("{:?}", mesh.readiness(self.net.now))),
            0 if mesh.awaits_handover() => Some("it awaits a handover".into()),
            0 => epoch.map(|epoch| format!("{epoch:?}")),
            lacked => Some(format!("it lacks {lacked} older blocks")),
        }
    }

    /// The heights of the settled blocks that are young at a node, and that it lacks, admits and can get from most neighbours.
    pub fn owed(&self, node: usize) -> impl Iterator<Item = u64> {
        let neighbours = self.net.neighbours(node);
        self.young(node).filter(move |&height| {
            let holders = || neighbours.iter().filter(|&&other| self.holds(other, height)).count();
            self.net.undelivered(node, [height]) == 1 && holders() * 2 > neighbours.len()
        })
    }

    /// While all say "healthy", any one disk can go. The last two staked nodes have the default retention.
    pub fn check_copies(&self) -> Judged {
        let copies = |height| (0..NODES).filter(|&node| self.holds(node, height)).count();
        let lonely = self.young(STAKED.end - 1).find(|&height| copies(height) < 2);
        self.demand(lonely.is_none(), Breach::HealthyTooSoon, || format!("height {lonely:?}"))
    }

    fn holds(&self, node: usize, height: u64) -> bool {
        self.net.nodes[node].disk.blocks.contains_key(&height)
    }

    /// The heights of the settled blocks that are young at a node, and that its judge admits.
    fn young(&self, node: usize) -> impl Iterator<Item = u64> {
        let youth = self.net.nodes[node].config.retain_for().saturating_sub(YOUTH_MARGIN);
        let young = self.blocks.iter().filter(move |&(&slot, block)| {
            block.settled_at.is_some()
                && self.net.now - block.at < youth
                && !self.plot.refuses(node, slot)
        });
        young.map(|(&slot, _)| self.height(slot))
    }

    fn check_watermark(&mut self, node: usize) -> Judged {
        let floor = self.net.nodes[node].disk.floor;
        let before = std::mem::replace(&mut self.watch.nodes[node].floor, floor);
        for height in self.young(node).filter(|&height| before < height && height <= floor) {
            let details = || format!("{node} at height {height}");
            self.demand(self.net.undelivered(node, [height]) == 1, Breach::PrunedEarly, details)?;
            let holders =
                self.net.neighbours(node).into_iter().filter(|&other| self.holds(other, height));
            self.demand(holders.count() == 0, Breach::NeedlessGap, details)?;
        }
        Ok(())
    }

    fn check_progress(&mut self, node: usize) -> Judged {
        let (now, owed) = (self.net.now, Vec::from_iter(self.owed(node)));
        let (before, since) = std::mem::take(&mut self.watch.nodes[node].lacked);
        let has_gained = self.net.undelivered(node, before.iter().copied()) < before.len();
        let is_excused = before.is_empty() || owed.is_empty() || self.away.contains(&node);
        let since = if has_gained || is_excused { now } else { since };
        let details = || format!("{node} lacks {} blocks from height {}", owed.len(), owed[0]);
        self.demand(now - since < GAINS_WITHIN, Breach::Starved, details)?;
        // A host that learns from its blocks may first need some that few neighbours hold.
        let lacks = |&height: &u64| !owed.is_empty() && self.net.undelivered(node, [height]) == 1;
        self.watch.nodes[node].lacked = (self.young(node).filter(lacks).collect(), since);
        Ok(())
    }

    fn check_answers(&mut self, node: usize) -> Judged {
        if !self.net.is_ready(node) {
            return Ok(());
        }
        // Newer blocks that the node has take the places of those that "ready" speaks of.
        let (now, mut places, mut lacked) = (self.net.now, READY_WINDOW, None);
        for (&slot, block) in self.blocks.iter().rev() {
            let height = self.height(slot);
            let is_due = block.settled_at.is_some_and(|at| now - at >= READY_LAGS);
            let has = self.plot.refuses(node, slot) || self.net.undelivered(node, [height]) == 0;
            if is_due && !has {
                lacked = Some(height);
                break;
            }
            places = places.saturating_sub(usize::from(has));
        }
        let Some(height) = lacked else { return Ok(()) };
        let details = || format!("{node} at height {height}");
        self.demand(places == 0, Breach::FalseReady, details)?;
        let is_denied = self.net.request(node, height) == "404";
        self.demand(!is_denied, Breach::FalseDenial, details)
    }
}
