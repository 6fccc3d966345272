//! `rhizome publish`

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rhizome_node::{BlockHash, Delivery, Published, Status};
use ureq::SendBody;

use crate::client::{Client, Refusal};
use crate::output::{stderr, stdout};

/// How long earlier blocks may take to reach the node's disk, when the height depends on them.
const EARLIER_PATIENCE: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Have a producer sign a block and send it to every node, and wait until others have stored it.
///
/// With `finality = "host"` it waits only until the producer has.
#[derive(clap::Args)]
pub struct Args {
    /// The block's bytes, or `-` for standard input.
    file: PathBuf,
    /// The block's height [default: the one at which this node has recently published the same bytes, or else the one
    /// after the newest that it knows of, or the chain's first].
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
    /// is good only for a block that begins alike. Without `--height`, a pipe is compared only with the last block
    /// that this node has published.
    #[arg(long)]
    stream: bool,
    #[command(flatten)]
    client: Client,
}

/// Hashes what is read through it.
struct Hashing<R>(R, blake3::Hasher);

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.0.read(buffer)?;
        self.1.update(&buffer[..len]);
        Ok(len)
    }
}

pub fn run(Args { file, height, leap, mut stream, client }: Args) -> anyhow::Result<ExitCode> {
    let unreadable = || format!("cannot read {}", file.display());
    let source = if file.as_os_str() == "-" {
        io::stdin().as_fd().try_clone_to_owned().map(File::from)
    } else {
        File::open(&file)
    };
    let source = source.with_context(unreadable)?;
    // A regular file is there at once, and only all of its bytes show whether they are an earlier block.
    stream &= height.is_some() || !source.metadata().with_context(unreadable)?.is_file();
    let mut source = io::BufReader::new(Hashing(source, blake3::Hasher::new()));
    let mut read = |most, bytes: &mut Vec<u8>| {
        source.by_ref().take(most).read_to_end(bytes).with_context(unreadable)
    };
    // A stream's first byte shows that the source can be read, and that the build has begun.
    let mut bytes = Vec::new();
    read(if stream { 1 } else { u64::MAX }, &mut bytes)?;
    let is_guessed = height.is_none();
    let height = match height {
        Some(height) => height,
        None => {
            let Past { published, status } = Past::of(&client)?;
            // A stream is held back for as long as it may be the node's last block once more.
            // The list also has disowned blocks, such as that of a cured leap.
            let standing =
                published.iter().filter(|block| Some(block.height) <= status.newest_height);
            let last = standing.max_by_key(|block| block.height);
            if let Some(last) = last.filter(|_| stream) {
                let kept = await_block(&client, last.height)?;
                let kept = kept.filter(|kept| BlockHash::of(kept) == last.hash);
                let may_be_last = |bytes: &[u8]| {
                    kept.as_ref().map_or(bytes.len() <= last.size, |kept| kept.starts_with(bytes))
                };
                while stream && may_be_last(&bytes) {
                    stream = read(bytes.len() as u64, &mut bytes)? > 0;
                }
            }
            let earlier = if stream { None } else { earlier_height(&published, &bytes)? };
            let last = status.newest_height.unwrap_or(0).max(status.refounded_above);
            let (last, word) = (last.max(status.first_height.saturating_sub(1)), status.word);
            ensure!(
                earlier.is_some() || word.saturating_sub(last) <= rhizome_node::Node::MAX_STEP,
                "the node was told that it has signed up to {word}, far above its newest block; \
                 correct that with `PUT /v1/highest-signed`, or give --height"
            );
            earlier.unwrap_or(last.max(word).saturating_add(1))
        }
    };
    let path = format!("/v1/blocks/{height}?leap={leap}");
    let answer = if stream {
        let (path, mut body) = (format!("{path}&stream=true"), bytes.chain(&mut source));
        // The body can be read only once, so an empty one finds out whether the node lets this client in.
        match client.put::<Published>(&path, "") {
            Err(error) if !Refusal::is(&error, "empty") => Err(error),
            _ => client.put(&path, SendBody::from_reader(&mut body)),
        }
    } else {
        client.put(&path, &bytes)
    };
    let answer = answer.and_then(|published: Published| {
        let is_this_block = published.height.0 == height
            && source.get_ref().1.finalize() == *published.hash.as_ref();
        ensure!(is_this_block, "the answer is that for another block; is a proxy in the way?");
        Ok(published)
    });
    let answer = answer.map_err(|error| match error.downcast_ref::<Refusal>() {
        // The node may not have heard of the newest blocks, so the height may be taken.
        Some(refusal) if is_guessed && refusal.error == "not_ready" => {
            error.context("nothing is signed; run the same command again")
        }
        Some(refusal) if refusal.error == "outdated" => {
            error.context(format!("block {height} is not signed; to try again, give `--height {height}`"))
        }
        // Without the height, a second try would publish the same bytes as another block.
        Some(refusal) if refusal.is_temporary => error.context(format!(
            "block {height} is not confirmed; to try again, give `--height {height}`"
        )),
        Some(refusal) if refusal.error == "leap" => {
            error.context(format!("if you do mean height {height}, give `--leap`"))
        }
        // Only the signer knows where a record that was made anew begins.
        Some(refusal) if is_guessed && refusal.error == "too_old" => error.context(format!(
            "height {height} is closed; give a higher `--height`, which must be above a signer's `--init`"
        )),
        Some(refusal) if refusal.error == "too_old" => error.context(format!(
            "these bytes may have been confirmed before; `rhizome get {height} --hash {}` seeks them",
            source.get_ref().1.finalize()
        )),
        Some(_) => error,
        None => error.context(format!(
            "no answer came for block {height}; to try again, give `--height {height}`"
        )),
    });
    writeln!(stdout(), "{}", serde_json::to_string(&answer?)?)?;
    Ok(ExitCode::SUCCESS)
}

/// What an earlier run may have signed.
struct Past {
    published: Vec<Delivery>,
    status: Status,
}

impl Past {
    /// Waits until the node has caught up, and has the newest block in its log.
    fn of(client: &Client) -> anyhow::Result<Self> {
        let published = || await_earlier(|| client.get("/v1/published"));
        // The status of a node that has not caught up lacks the newest heights.
        published()?;
        let status = client.status()?;
        let is_held = status.heights.last().map(|&(_, last)| last) == status.newest_height;
        if let Some(height) = status.newest_height.filter(|_| !is_held) {
            await_block(client, height)?;
        }
        // The list comes last, or the status could count a block that the list lacks.
        Ok(Self { published: published()?, status })
    }
}

/// The block at a height, or `None` if the node has none to give.
fn await_block(client: &Client, height: u64) -> anyhow::Result<Option<Vec<u8>>> {
    match await_earlier(|| client.block(height, None)) {
        Err(error) if Refusal::is_final(&error) || Refusal::is(&error, "not_here") => Ok(None),
        answer => answer.map(Some),
    }
}

/// Repeats a read while the node is catching up on blocks that an earlier run may have signed.
fn await_earlier<T>(read: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let deadline = Instant::now() + EARLIER_PATIENCE;
    loop {
        match read() {
            Err(error) if error.is::<Refusal>() && !Refusal::is_final(&error) => ensure!(
                Instant::now() < deadline,
                error.context(
                    "nothing is signed, because an earlier block may have these bytes; run the same command again, or give `--height`"
                )
            ),
            answer => return answer,
        }
        thread::sleep(ASK_EVERY);
    }
}

/// The highest height at which the node has published these very bytes.
fn earlier_height(published: &[Delivery], bytes: &[u8]) -> anyhow::Result<Option<u64>> {
    let hash = BlockHash::of(bytes);
    let earlier =
        published.iter().filter(|block| block.hash == hash).map(|block| block.height).max();
    if let Some(height) = earlier {
        writeln!(
            stderr(),
            "these bytes are block {height} already; to publish them once more, give `--height`"
        )?;
    }
    Ok(earlier)
}
