//! `rhizome reload`

use std::io::{self, Write};
use std::process::ExitCode;

use rhizome_node::{ChangeKind, Edit, Reloaded, Standing};

use super::status::named;
use crate::client::Client;
use crate::output::stdout;

/// Have a node read its roster file and its pins again, as SIGHUP does, and say what came of it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    client: Client,
    // This takes a roster from which a stolen key has been struck out. It is off because one deleted entry shifts the
    // turns, and loses other producers' confirmed blocks for every node that lacks them. Give it for the one reload
    // after such a change. There is no gain to measure. See journal/bugs/roster-disowns-blocks.md.
    /// Reload although the roster disowns blocks that the node holds. Nodes that lack those can never fetch them.
    #[arg(long)]
    disown: bool,
    // This is the way out when a client has given a wrong roster. It is off because the file may be long out of date, and
    // would take the node back to old validators. Give it for the one reload that is to overrule the client. There is no
    // gain to measure. See journal/safe-defaults.md.
    /// Take the roster file in place of a roster that a client has given.
    #[arg(long)]
    replace: bool,
    /// Only say what would change, or why the node would refuse.
    #[arg(long)]
    dry_run: bool,
}

pub fn run(Args { client, disown, replace, dry_run }: Args) -> anyhow::Result<ExitCode> {
    let options = [(disown, "disown=true"), (replace, "replace=true"), (dry_run, "dry_run=true")];
    let query = Vec::from_iter(options.iter().filter(|(is_on, _)| *is_on).map(|(_, text)| *text));
    let path = format!("/v1/roster/reload?{}", query.join("&"));
    print(&mut stdout(), &client.post(&path)?)?;
    Ok(ExitCode::SUCCESS)
}

fn print(out: &mut impl Write, reloaded: &Reloaded) -> io::Result<()> {
    let Reloaded { ref roster, members, joined, left, moved, disowned, pins, .. } = *reloaded;
    if reloaded.dry_run {
        writeln!(out, "dry run: nothing has changed; a reload would give this")?;
    }
    writeln!(
        out,
        "roster {roster}: {members} members, {joined} joined, {left} left, {moved} moved"
    )?;
    if reloaded.standing == Standing::Follower {
        writeln!(out, "this node is not a member, and follows through {pins} pins")?;
    } else if pins > 0 {
        writeln!(out, "this node has {pins} pins")?;
    }
    if disowned > 0 {
        writeln!(out, "it disowns {disowned} recent blocks, which no node can fetch any more")?;
    }
    for warning in &reloaded.warnings {
        writeln!(out, "warning: {warning}")?;
    }
    if reloaded.dry_run {
        print_changes(out, reloaded)?;
    }
    Ok(())
}

fn print_changes(out: &mut impl Write, reloaded: &Reloaded) -> io::Result<()> {
    if reloaded.other_witnesses {
        writeln!(out, "it asks for other witnesses or stakes")?;
    }
    if reloaded.reordered {
        writeln!(out, "it has the producers in another order")?;
    }
    for edit in &reloaded.settings {
        writeln!(out, "setting  {}", describe(edit))?;
    }
    for member in &reloaded.changes {
        let who = named(member.key, member.name.as_ref());
        match member.change {
            ChangeKind::Joined => writeln!(out, "joins    {who}")?,
            ChangeKind::Left => writeln!(out, "leaves   {who}")?,
            ChangeKind::Edited => {
                let edits = Vec::from_iter(member.edits.iter().map(describe));
                writeln!(out, "changes  {who}: {}", edits.join(", "))?;
            }
        }
    }
    Ok(())
}

fn describe(Edit { field, from, to }: &Edit) -> String {
    const LONGEST_SHOWN: usize = 400;
    let [from, to] = [from, to].map(|value| value.as_deref().unwrap_or("none"));
    let text = format!("{field} from {from} to {to}");
    if text.len() > LONGEST_SHOWN || text.contains('\n') { field.clone() } else { text }
}
