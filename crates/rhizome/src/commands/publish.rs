//! `rhizome publish`

use std::path::PathBuf;
use std::process::ExitCode;
use std::{fs, io};

use anyhow::Context;
use ureq::http::Method;

use crate::client::{Client, Refusal};

/// Have a producer sign a block and send it to every node, and wait until others have stored it.
#[derive(clap::Args)]
pub struct Args {
    /// The block's bytes, or `-` for standard input.
    file: PathBuf,
    /// The block's height [default: the one after the newest that the node knows of].
    #[arg(long)]
    height: Option<u64>,
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { file, height, client }: Args) -> anyhow::Result<ExitCode> {
    let mut bytes = Vec::new();
    if file.as_os_str() == "-" {
        io::copy(&mut io::stdin(), &mut bytes)?;
    } else {
        bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    }
    let height = match height {
        Some(height) => height,
        None => {
            client.get_json("/v1/status")?["newest_height"].as_u64().unwrap_or(0).saturating_add(1)
        }
    };
    let answer = client.send(Method::PUT, &format!("/v1/blocks/{height}"), &bytes);
    let is_unconfirmed = |error: &anyhow::Error| {
        error.downcast_ref::<Refusal>().is_some_and(|refusal| refusal.error == "unconfirmed")
    };
    // Without the height, a second try would publish the same bytes as another block.
    let hint = format!("block {height} is not confirmed; to try again, give `--height {height}`");
    let answer = answer.map_err(|e| if is_unconfirmed(&e) { e.context(hint) } else { e });
    println!("{}", answer?.read_to_string()?);
    Ok(ExitCode::SUCCESS)
}
