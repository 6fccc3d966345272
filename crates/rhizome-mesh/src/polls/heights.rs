//! What the answers to polls show of where the chain has been, to a node whose own position does not.

use rhizome_wire::spans::Span;

use super::Polls;
use super::answer::Answer;

impl Polls {
    /// Whether the answers show that these heights have had blocks, or that all blocks are above them.
    pub fn have_used(&self, heights: &Span) -> bool {
        let meets = |span: &Span| span.start() <= heights.end() && heights.start() <= span.end();
        self.is_attested(|answer| {
            let is_above = answer.held.last().is_some_and(|lowest| lowest.start() > heights.end());
            answer.floor >= *heights.start()
                || answer.held.iter().any(meets)
                || is_above && !answer.is_cut
        })
    }

    /// Whether the answers of a third of the weight pass a test, or else those of a quorum of the others, if there are any.
    fn is_attested(&self, test: impl Fn(&Answer) -> bool) -> bool {
        let passing = self.witnesses.answers().filter(|(_, answer)| test(answer));
        let (passing, panel) = (Vec::from_iter(passing.map(|(key, _)| key)), &self.witnesses.panel);
        let others = panel.others();
        panel.set.is_third(|key| passing.contains(key))
            || others.is_empty()
            || others.is_quorum(|key| passing.contains(key))
    }
}
