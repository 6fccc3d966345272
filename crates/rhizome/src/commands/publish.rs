//! `rhizome publish`

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use ureq::http::Method;

use crate::client::{Client, Refusal};
use crate::output::stdout;

/// Have a producer sign a block and send it to every node, and wait until others have stored it.
#[derive(clap::Args)]
pub struct Args {
    /// The block's bytes, or `-` for standard input.
    file: PathBuf,
    /// The block's height [default: the one after the newest that the node knows of, or the chain's first].
    #[arg(long)]
    height: Option<u64>,
    // This lets a producer sign a height more than 2^20 above the last known one. It is off because a time or a hash
    // that is passed as a height would end that producer for good. Give it for a leap that is meant, as at the start of
    // an epoch. There is no gain to measure. See "Absurd heights" in journal/window.md.
    /// Sign even if the height is more than 2^20 above the last known one. No lower height can
    /// ever be signed afterwards.
    #[arg(long, requires = "height")]
    leap: bool,
    // This saves up to the time that the uplink needs for the block. It is off because a block that breaks off then binds
    // its height to the bytes so far. Give it for a pipe from a program that is still building. See journal/streaming.md.
    /// Sign and send the block's beginning while the rest is still being read. If the command fails, the height
    /// is good only for a block that begins alike.
    #[arg(long)]
    stream: bool,
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { file, height, leap, stream, client }: Args) -> anyhow::Result<ExitCode> {
    let unreadable = || format!("cannot read {}", file.display());
    let mut source: Box<dyn Read> = if file.as_os_str() == "-" {
        Box::new(io::stdin())
    } else {
        Box::new(File::open(&file).with_context(unreadable)?)
    };
    // A stream's first byte shows that the source can be read, and that the build has begun.
    let (mut bytes, most) = (Vec::new(), if stream { 1 } else { u64::MAX });
    source.by_ref().take(most).read_to_end(&mut bytes).with_context(unreadable)?;
    let is_guessed = height.is_none();
    let height = match height {
        Some(height) => height,
        None => {
            let status = client.status()?;
            status.newest_height.unwrap_or(0).saturating_add(1).max(status.first_height)
        }
    };
    let path = format!("/v1/blocks/{height}?leap={leap}");
    let answer = if stream {
        client.put_from(&format!("{path}&stream=true"), &mut bytes.chain(source))
    } else {
        client.send(Method::PUT, &path, &bytes)
    };
    let answer = answer.map_err(|error| match error.downcast_ref::<Refusal>() {
        // The node may not have heard of the newest blocks, so the height may be taken.
        Some(refusal) if is_guessed && refusal.error == "not_ready" => {
            error.context("nothing is signed; run the same command again")
        }
        // Without the height, a second try would publish the same bytes as another block.
        Some(refusal) if refusal.is_temporary => error.context(format!(
            "block {height} is not confirmed; to try again, give `--height {height}`"
        )),
        Some(refusal) if refusal.error == "leap" => {
            error.context(format!("if you do mean height {height}, give `--leap`"))
        }
        Some(_) => error,
        None => error.context(format!(
            "no answer came for block {height}; to try again, give `--height {height}`"
        )),
    });
    writeln!(stdout(), "{}", answer?.read_to_string()?)?;
    Ok(ExitCode::SUCCESS)
}
