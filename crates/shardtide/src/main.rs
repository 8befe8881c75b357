//! The one program. Each group of commands has a file of its own.

/// Takes the place of the standard one, which panics if the log's disk is full or its pipe closed.
macro_rules! eprintln {
    ($($words:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($words)*);
    }};
}

/// So does this, when `head` has seen enough. The command still has its work to finish.
macro_rules! println {
    ($($words:tt)*) => {{
        use std::io::{ErrorKind::BrokenPipe, Write as _};
        match writeln!(std::io::stdout(), $($words)*) {
            Err(why) if why.kind() != BrokenPipe => eprintln!("can't write the output: {why}"),
            _ => {}
        }
    }};
}

mod api;
mod blobs;
mod bucket;
mod config;
mod coordinators;
mod demo;
mod epoch;
mod events;
mod failure;
mod fleet;
mod forker;
mod fsck;
mod groups;
mod holds;
mod keys;
mod ledger;
mod listing;
mod local;
mod log_queue;
mod login;
mod machine;
mod memory;
mod mirror;
mod nodes;
mod output;
mod parameters;
mod privacy;
mod process;
mod progress;
mod reads;
mod rebuilt_holds;
mod recycler;
mod retry;
mod roles;
mod saved_state;
mod settings;
mod sign_on;
mod status;
mod text;
mod tokens;
mod transfer;
mod tries;
mod undelete;
mod upgrade;
mod usage;
mod walk;
mod watch;

use std::io::Write;

use clap::{CommandFactory, Parser};

use crate::process::{block_on, block_on_transfer};

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("COMMIT"), ")");

/// A blob store that stays readable and writable while its machines change.
#[derive(Parser)]
#[command(name = "shardtide", version = VERSION, after_help = failure::EXIT_CODES)]
enum Command {
    /// Show a cluster on this machine replace its nodes under load, and survive a crash
    Demo {
        /// The erasure code [default: grid]
        #[arg(long, value_enum)]
        code: Option<parameters::CodeName>,
    },
    #[command(flatten)]
    Blobs(blobs::Command),
    #[command(flatten)]
    Holds(holds::Command),
    /// Bring back objects that were deleted or overwritten within the grace period
    ///
    /// It shows what it would do, and asks. Each key gets the value that it had before the edits that
    /// --since and --by select, or else its last.
    Undelete(undelete::Command),
    /// Show who wrote, deleted, granted or ordered what, the oldest first
    Events(events::Command),
    /// Show who has fetched or copied what, the oldest first
    Reads(reads::Command),
    /// Keep the same bucket of another cluster in step, with its metadata, tags and versions
    ///
    /// Without --follow it compares every key, copies what differs, and ends.
    Mirror(mirror::Command),
    #[command(flatten)]
    Fleet(fleet::Command),
    /// Show the cluster's settings, or change one while it runs
    Settings(settings::Command),
    /// Show which versions run, or finish a rolling upgrade
    Upgrade(upgrade::Command),
    #[command(flatten)]
    Fsck(fsck::Command),
    /// Hand the shards to the next committee
    #[command(subcommand)]
    Epoch(epoch::Command),
    /// Decide who may use the cluster
    #[command(subcommand)]
    Token(tokens::Command),
    /// Give many tokens the same rights
    #[command(subcommand)]
    Group(groups::Command),
    #[command(flatten)]
    Usage(usage::Command),
    /// Look after the keys that encrypt what the nodes store
    #[command(subcommand)]
    Key(keys::Command),
    /// Let people sign in through an issuer of OpenID Connect
    #[command(subcommand)]
    SignOn(sign_on::Command),
    #[command(flatten)]
    Login(login::Command),
    /// Look after the ledger
    #[command(subcommand)]
    Ledger(ledger::Command),
    /// Run a whole cluster on this machine
    #[command(subcommand)]
    Local(local::Command),
    /// Set up a fleet from a list of hosts, and run this machine's part of it
    #[command(subcommand, name = "fleet")]
    Machine(machine::Command),
    /// Put a cluster of its own through changes and faults under load, and check every promise
    Drill(drill::Args),
    /// Measure a cluster under the load of many editors
    Bench(drill::bench::Args),
    #[command(flatten)]
    Role(roles::Command),
    /// Print completions for a shell, as in `source <(shardtide completions bash)`
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command
    #[command(hide = true)]
    Manual { folder: std::path::PathBuf },
}

fn main() {
    memory::refuse_huge_pages();
    process::raise_file_limit();
    if let Err(why) = forker::serve_if_forker() {
        process::exit(failure::exit_code(Err(why)));
    }
    if std::env::var_os("SHARDTIDE_TEST_AS_NEXT_VERSION").is_some_and(|it| it == "1") {
        protocol::upgrade::pose_as_next_version();
    }
    let outcome = config::parse().and_then(|command| match command {
        Command::Demo { code } => block_on(demo::run(code)),
        Command::Blobs(command) => block_on_transfer(command.run()),
        Command::Holds(command) => block_on(command.run()),
        Command::Undelete(command) => block_on(command.run()),
        Command::Events(command) => block_on(command.run()),
        Command::Reads(command) => block_on(command.run()),
        Command::Mirror(command) => block_on_transfer(command.run()),
        Command::Fleet(command) => block_on(command.run()),
        Command::Settings(command) => block_on(command.run()),
        Command::Upgrade(command) => block_on(command.run()),
        Command::Fsck(command) => block_on(command.run()),
        Command::Epoch(command) => block_on(command.run()),
        Command::Token(command) => block_on(command.run()),
        Command::Group(command) => block_on(command.run()),
        Command::Usage(command) => block_on(command.run()),
        Command::Key(command) => block_on(command.run()),
        Command::SignOn(command) => block_on(command.run()),
        Command::Login(command) => block_on(command.run()),
        Command::Ledger(command) => {
            privacy::hide_new_files();
            block_on(command.run())
        }
        Command::Local(command) => block_on(command.run()),
        Command::Machine(command) => block_on(command.run()),
        Command::Drill(args) => drill::run(args),
        Command::Bench(args) => drill::bench::run(args),
        Command::Role(command) => {
            privacy::hide_new_files();
            command.run()
        }
        Command::Manual { folder } => {
            std::fs::create_dir_all(&folder)?;
            Ok(clap_mangen::generate_to(Command::command(), folder)?)
        }
        Command::Completions { shell } => {
            let mut script = vec![];
            clap_complete::generate(shell, &mut Command::command(), "shardtide", &mut script);
            std::io::stdout().write_all(&script).map_err(Into::into)
        }
    });
    match log_queue::flush() {
        true => process::exit(failure::exit_code(outcome)),
        // Saying why would keep a role from ending, and so from being restarted.
        false => process::exit(outcome.is_err().into()),
    }
}
