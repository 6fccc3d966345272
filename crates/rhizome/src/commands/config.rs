//! `rhizome config check`

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::ExitCode;

use rhizome_mesh::{Finality, Offer, WithoutPosition};
use rhizome_node::sans_io::MAX_EXTRA_BLOCKS;
use rhizome_node::{
    Config, ConfigError, OpenError, RosterSource, Settings, SmallBuffers, Standing, StartError,
    UnreachableMembers,
};

use super::status::role;
use crate::options::Options;
use crate::output::{stderr, stdout};

/// The blocks that a returning neighbour is owed.
const OWED_BLOCKS: usize = 64;
/// The most pins that a public member is known to bear.
const USUAL_PINS: usize = 4;
/// Below this, 8 MiB blocks cannot be expected on time at heavy loss.
const ENOUGH_MBIT: u32 = 200;

/// Work with a node's settings.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the settings that `rhizome run` would use, and warn of what would hold it back.
    ///
    /// It reads the key and the roster too, says what would be done with the data directory, and is safe beside a running node.
    Check {
        #[command(flatten)]
        options: Options,
        // `reload` says why this is off.
        /// Pass although the roster disowns blocks that the node holds. Nodes that lack those can never fetch them.
        #[arg(long)]
        disown: bool,
    },
}

pub fn run(Args { action: Action::Check { options, disown } }: Args) -> anyhow::Result<ExitCode> {
    let given = options.settings()?;
    let config = match given.clone().resolve() {
        Err(ConfigError::NotFetched) => return check_before_fetch(&given),
        config => config?,
    };
    let roster = &config.roster;
    let is_producer =
        roster.find(&config.identity.key()).is_some_and(|id| roster.member(id).producer);
    writeln!(
        stdout(),
        "# A {} in {}. Roster {}: {} members, of which {} produce.",
        role(roster.standing_of(&config.identity.key()), is_producer),
        roster.network(),
        roster.digest(),
        roster.len(),
        roster.producers().len(),
    )?;
    match config.roster_source {
        RosterSource::Operator | RosterSource::EditedFile => {}
        RosterSource::Client => writeln!(
            stdout(),
            "# A client gave that roster. It outranks the roster file until `rhizome reload --replace`."
        )?,
        RosterSource::ClientDespiteEdit => return Err(ConfigError::EditedFile.into()),
    }
    let (version, Offer { oldest, newest, .. }) = (env!("CARGO_PKG_VERSION"), Offer::CURRENT);
    writeln!(stdout(), "# Release {version} links by protocol versions {oldest} to {newest}.")?;
    match config.opening() {
        Ok(opening) => {
            writeln!(stdout(), "# The data directory {opening}.")?;
            config.check_stored_blocks(disown)?;
        }
        Err(OpenError::Io(error)) if error.kind() == ErrorKind::PermissionDenied => {
            writeln!(stderr(), "warning: this user cannot check the data directory: {error}")?;
        }
        Err(error) => return Err(StartError::DataDir(config.data_dir, error).into()),
    }
    let mesh = config.for_transport().for_mesh();
    let [most, usual] = [mesh.most_blocks_kept() + MAX_EXTRA_BLOCKS, mesh.usual_blocks_kept()]
        .map(|blocks| (blocks * roster.max_block_size()) >> 20);
    writeln!(stdout(), "# Blocks of the largest size would take {most} MiB of disk at most.")?;
    writeln!(
        stdout(),
        "# While the client keeps up and no height is disputed, they take {usual} MiB."
    )?;
    if let (needed @ 1.., free) = mesh.disk_for_young_blocks() {
        let (needed, free) = (needed >> 20, free >> 20);
        writeln!(
            stdout(),
            "# On a fast chain, young blocks need {needed} MiB more, of which they leave {free} MiB free."
        )?;
    }
    if roster.finality() == Finality::Host {
        let calls = [
            roster.clock().is_none().then_some("the position"),
            (is_producer && config.signer.is_none())
                .then_some("the highest height that its key has signed"),
        ];
        writeln!(stdout(), "# Finality is the host's, so the mesh confirms no block.")?;
        for call in calls.into_iter().flatten() {
            writeln!(stdout(), "# After each start the node needs {call}.")?;
        }
    } else if is_producer {
        let mib = mesh.most_bytes_abandoned() >> 20;
        writeln!(stdout(), "# Its own blocks that are never confirmed may take {mib} MiB more.")?;
    }
    let effective = Settings {
        listen: Some(config.listen),
        offload: Some(config.offload),
        api: Some(config.api.address),
        uplink_mbit: config.uplink_mbit,
        downlink_mbit: config.downlink_mbit,
        retain_blocks: Some(config.retain_blocks),
        retain_seconds: Some(mesh.retain_for().as_secs() as u32),
        publish_quorum: Some(config.for_transport().for_mesh().quorum()),
        // The default is not written out, because a number in the settings is stricter.
        publish_copies: given.publish_copies,
        workers: Some(config.workers),
        ..given
    };
    write!(stdout(), "{}", toml::to_string(&effective)?)?;
    for warning in warnings(&effective, &config, is_producer)? {
        writeln!(stderr(), "warning: {warning}")?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Checks what needs no roster. It sends nothing.
fn check_before_fetch(given: &Settings) -> anyhow::Result<ExitCode> {
    given.check_without_roster()?;
    writeln!(stdout(), "# An open follower, which fetches its roster at its first start.")?;
    write!(stdout(), "{}", toml::to_string(given)?)?;
    Ok(ExitCode::SUCCESS)
}

fn warnings(files: &Settings, config: &Config, is_producer: bool) -> anyhow::Result<Vec<String>> {
    let mut mesh = config.for_transport().for_mesh();
    let standing = mesh.validate().map(|me| mesh.roster.standing(me))?;
    let mut warnings = Vec::from_iter(SmallBuffers::probe()?.map(|small| small.to_string()));
    warnings
        .extend(UnreachableMembers::find(config.listen, &mesh).map(|members| members.to_string()));
    for secret in [&files.key].into_iter().chain(&files.api_token_file) {
        if fs::metadata(secret)?.permissions().mode() & 0o007 != 0 {
            warnings.push(format!("any user can read {0}; run `chmod o= {0}`", secret.display()));
        }
    }
    if standing == Standing::Public && config.pins.len() > USUAL_PINS {
        warnings.push(format!("over {USUAL_PINS} pins leave it few of its 12 slots for the mesh"));
    } else if standing != Standing::Public
        && mesh.possible_sources() < 2
        && !mesh.is_open_follower()
    {
        warnings
            .push("it has one source of blocks, and stops whenever that does; pin another".into());
    }
    if config.retain_blocks < OWED_BLOCKS {
        warnings.push(format!(
            "`retain_blocks` is below the {OWED_BLOCKS} blocks that a returning node needs"
        ));
    }
    if [config.uplink_mbit, config.downlink_mbit].iter().flatten().any(|&mbit| mbit < ENOUGH_MBIT) {
        warnings.push(format!("below {ENOUGH_MBIT} Mbit/s, large blocks may be late"));
    }
    if config.roster.without_position() == Some(WithoutPosition::WaitsByDefault) {
        warnings.push("several producers are in office at once, so blocks stop after the horizon unless hosts give the position; if they do, put `positions = \"given\"` in the roster, and if not, a clock or `positions = \"trusted\"`".into());
    }
    warnings.extend(config.roster.loopback_warning());
    warnings.extend(config.trusted_producers());
    warnings.extend(config.signer_warning().map(String::from));
    if is_producer && config.publish_quorum == Some(0) && config.roster.len() > 1 {
        warnings.push(
            "with `publish_quorum = 0`, a lost disk could make this node sign a height twice"
                .into(),
        );
    }
    let is_witnessed = config.roster.finality() == Finality::Witnesses;
    if is_producer && is_witnessed && config.publish_copies == 0 && config.roster.len() > 1 {
        warnings.push("with `publish_copies = 0`, no block is confirmed: a lost disk could lose one that has had its 202, and sign its height again".into());
    }
    warnings.extend(config.witness_warnings());
    Ok(warnings)
}
