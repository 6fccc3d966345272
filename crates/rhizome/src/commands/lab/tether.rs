//! `rhizome tether`

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

/// Become a program that dies with its parent. The devnet starts its nodes this way.
#[derive(clap::Args)]
pub struct Args {
    /// Run only on these of the cores that the parent may use, counted from 0
    #[arg(long, value_delimiter = ',')]
    cores: Vec<usize>,
    parent: u32,
    program: PathBuf,
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    Err(rhizome_lab::devnet::tether(args.parent, &args.cores, &args.program, &args.arguments)
        .into())
}
