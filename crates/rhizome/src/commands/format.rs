//! `rhizome format`

use std::io::Write;
use std::process::ExitCode;

use serde::Deserialize;
use serde_json::json;

use crate::client::Client;
use crate::output::stdout;

/// Show in which format a producer codes its blocks, or switch it at a height.
///
/// A newer format is refused unless 95 % of the stake is known to read it.
#[derive(clap::Args)]
pub struct Args {
    /// The number of the format to switch to.
    #[arg(requires = "from_height")]
    format: Option<u8>,
    /// The first height in that format. It replaces a switch that is still to come.
    #[arg(long, value_name = "HEIGHT", requires = "format")]
    from_height: Option<u64>,
    // This lets a chain leave behind members that never upgrade. It is off because those then get none of the producer's
    // blocks. Give it once the chain has decided so. There is no gain to measure. See journal/upgrades.md.
    /// Switch however little of the stake reads the format.
    #[arg(long, requires = "format")]
    force: bool,
    #[command(flatten)]
    client: Client,
}

#[derive(Deserialize)]
struct Plan {
    format: u8,
    from_height: u64,
    before: u8,
    reads: Vec<u8>,
}

pub fn run(Args { format, from_height, force, client }: Args) -> anyhow::Result<ExitCode> {
    if format.is_some() {
        let switch = json!({ "format": format, "from_height": from_height, "force": force });
        client.set("/v1/format", &switch)?;
    }
    let Plan { format, from_height, before, reads } = client.get("/v1/format")?;
    if before == format || from_height == 1 {
        writeln!(stdout(), "writes format {format}")?;
    } else {
        writeln!(stdout(), "writes format {format} from height {from_height}, and {before} below")?;
    }
    let reads = Vec::from_iter(reads.iter().map(u8::to_string));
    writeln!(stdout(), "reads formats {}", reads.join(", "))?;
    Ok(ExitCode::SUCCESS)
}
