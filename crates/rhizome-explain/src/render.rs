//! An explanation as text.

use std::fmt::{self, Display, Formatter};

use crate::explanation::{Cause, Explanation};
use crate::phrases::time;
use crate::wording::node_name;

impl Explanation {
    /// One sentence on how long the block took.
    pub fn headline(&self) -> String {
        let Explanation { height, nodes, .. } = self;
        let name = |node| node_name(node, self.names.get(&node));
        let node = name(self.node);
        let mut text = format!("Block {height}");
        if let (Some(bytes), Some(producer)) = (self.bytes, self.producer) {
            let size = match bytes {
                ..100_000 => format!("{bytes} bytes"),
                _ => format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20)),
            };
            text += &format!(" ({size}, from {})", name(producer));
        }
        if self.refused {
            return format!("{text} was refused by its producer, {node}, and never published.");
        }
        let took = time(self.took_ms);
        text += &match (self.delivered, self.late) {
            (true, true) => format!(" was late at {node}: {took}."),
            (true, false) => format!(" was on time at {node}: {took}."),
            (false, _) => {
                format!(" had not reached {node} after {took}, when its trace ends.")
            }
        };
        if let Some(healthy) = self.healthy_ms {
            text += &format!(" Healthy blocks took {} there.", time(healthy));
        }
        match self.median_ms {
            _ if *nodes < 2 => {}
            Some(median) => text += &format!(" The median of {nodes} nodes took {}.", time(median)),
            None => text += &format!(" Most of {nodes} nodes never had it."),
        }
        text
    }
}

impl Display for Explanation {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.headline())?;
        let healthy = if self.healthy_ms.is_some() { "  healthy" } else { "" };
        writeln!(f, "{:<24}{:>7}{healthy}", "where the time went", "ms")?;
        for phase in &self.phases {
            let healthy = phase.healthy_ms.map(|ms| format!("{ms:>9.0}")).unwrap_or_default();
            writeln!(f, "  {:<22}{:>7.0}{healthy}", phase.phase.label(), phase.ms)?;
        }
        writeln!(f)?;
        let length = |span: &&crate::Span| span.to_ms - span.from_ms;
        if let Some(span) = self.spans.iter().max_by(|a, b| length(a).total_cmp(&length(b))) {
            writeln!(f, "longest step  node {} {}: {}", span.node, span.what, time(length(&span)))?;
        }
        if let Some(pace) = &self.pace {
            writeln!(f, "producer      {pace}")?;
        }
        writeln!(f)?;
        if self.cannot_tell {
            writeln!(f, "CANNOT TELL   nothing in the traces accounts for the delay")?;
        } else if self.causes.is_empty() {
            writeln!(f, "Nothing was unusual.")?;
        }
        for (place, cause) in self.causes.iter().enumerate() {
            let label = match (place, cause.on_path) {
                _ if !self.slow => "unusual",
                (_, false) => "elsewhere",
                (0, true) if !self.cannot_tell => "likely cause",
                _ => "also",
            };
            writeln!(f, "{label:<14}{cause}")?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "note          {note}"))
    }
}

impl Display for Cause {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.summary)?;
        for evidence in &self.evidence {
            write!(f, "\n{:14}- {}", "", evidence.text)?;
            if let Some(set_by) = &evidence.set_by {
                write!(f, "\n{:14}  set by: {set_by}", "")?;
            }
        }
        match &self.likewise[..] {
            [] => Ok(()),
            few @ ([_] | [_, _] | [_, _, _]) => {
                write!(f, "\n{:14}- likewise {}", "", few.join(", "))
            }
            many => write!(
                f,
                "\n{:14}- likewise {} and {} more",
                "",
                many[..2].join(", "),
                many.len() - 2
            ),
        }
    }
}
