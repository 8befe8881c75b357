//! `--config FILE.toml`, whose keys are the flags' names.
//!
//! The file's values become the flags' defaults. So each setting is declared once, and a flag
//! beats the environment, which beats the file.

use std::{collections::BTreeSet, env, path::Path, sync::OnceLock};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Arg, ArgGroup, Command, Parser, parser::ValueSource::DefaultValue, value_parser};
use toml::{Table, Value};

use crate::failure::usage;

static GIVEN: OnceLock<BTreeSet<String>> = OnceLock::new();

/// Whether the command has this flag from the file, the environment or the command line.
pub fn is_given(key: &str) -> bool {
    GIVEN.get().is_some_and(|keys| keys.contains(key))
}

/// Parses the command line, and exits if it is wrong or asks for help.
pub fn parse<T: Parser>() -> Result<T> {
    let flag = Arg::new("config")
        .long("config")
        .value_name("FILE.toml")
        .value_parser(value_parser!(std::path::PathBuf))
        .help("Take flags from a file, such as `data-dir = \"/srv/shardtide\"`")
        .display_order(usize::MAX)
        .global(true);
    let (mut command, mut given) = (T::command().arg(flag), BTreeSet::new());
    if let Some(path) = named_file()? {
        command = read(Path::new(&path))
            .and_then(|table| check_role(&command, &table).map(|()| table))
            .and_then(|table| without_overruled(&command, table))
            .inspect(|table| given.extend(table.keys().cloned()))
            .and_then(|table| apply(command, &table))
            .map_err(|why| usage(format!("{path}: {why:#}")))?;
    }
    let matches = command.get_matches();
    if let Some((_, own)) = matches.subcommand() {
        let ids = own.ids().filter(|id| own.value_source(id.as_str()) > Some(DefaultValue));
        given.extend(ids.map(|id| id.as_str().replace('_', "-")));
    }
    GIVEN.get_or_init(|| given);
    Ok(T::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()))
}

/// A role's file is its own, so a setting that the role would ignore is a mistake. Other commands
/// borrow that file, and take only what they need.
fn check_role(command: &Command, table: &Table) -> Result<()> {
    let named = command.clone().ignore_errors(true).try_get_matches().ok();
    let name = named.as_ref().and_then(|it| it.subcommand_name());
    let name = name.filter(|it| matches!(*it, "node" | "coordinator" | "gateway"));
    let Some(role) = name.and_then(|name| command.find_subcommand(name)) else { return Ok(()) };
    check_keys(role, table)
}

/// Whether the role would take this file, which need not have all that it requires.
pub fn check_file_of(role: &Command, table: &Table) -> Result<()> {
    check_keys(role, table)?;
    let lenient = apply(role.clone().mut_args(|arg| arg.required(false)), table)?;
    let Err(why) = lenient.try_get_matches_from([role.get_name()]) else { return Ok(()) };
    bail!("{}", why.to_string().trim_start_matches("error: ").lines().next().unwrap_or_default())
}

fn check_keys(role: &Command, table: &Table) -> Result<()> {
    for (key, value) in table {
        let Some(arg) = role.get_arguments().find(|arg| arg.get_long() == Some(key)) else {
            let advice = if key == "rack" { "; a node's rack is its `domain`" } else { "" };
            bail!("there is no flag --{key} of `shardtide {role}`{advice}");
        };
        let is_list = arg.get_value_delimiter().is_some();
        ensure!(!value.is_table() && (is_list || !value.is_array()), "{key} takes one value");
    }
    Ok(())
}

/// The parser looks for no conflicts among defaults. So a flag cancels the file's value for any
/// that it conflicts with, and two such values in the file are refused.
fn without_overruled(command: &Command, mut table: Table) -> Result<Table> {
    let mut command = apply(command.clone(), &table)?;
    let (all, mut command) = (command.get_matches_mut(), &command);
    let mut matches = &all;
    while let Some((name, inner)) = matches.subcommand() {
        (command, matches) = (command.find_subcommand(name).expect("it was parsed"), inner);
    }
    let is_given = |arg: &Arg| matches.value_source(arg.get_id().as_str()) > Some(DefaultValue);
    let rivals = |arg| command.get_arguments().filter(move |other| conflict(command, arg, other));
    for rival in command.get_arguments().filter(|arg| is_given(arg)).flat_map(rivals) {
        table.remove(rival.get_long().unwrap_or_default());
    }
    let is_set = |key: &&str| table.get(*key).is_some_and(|value| value.as_bool() != Some(false));
    for arg in command.get_arguments() {
        // The file may have it for `ls`.
        if command.get_name() == "rm"
            && let Some(key @ ("all" | "holder")) = arg.get_long().filter(is_set)
        {
            ensure!(is_given(arg), "`rm` takes --{key} only from the command line");
        }
        if let Some(key) = arg.get_long().filter(is_set)
            && let Some(other) = rivals(arg).find_map(|rival| rival.get_long().filter(is_set))
        {
            bail!("--{key} can't be used with --{other}");
        }
    }
    Ok(table)
}

fn conflict(command: &Command, a: &Arg, b: &Arg) -> bool {
    let excludes = |a, b| command.get_arg_conflicts_with(a).contains(&b);
    let has_both =
        |group: &ArgGroup| [a, b].iter().all(|it| group.get_args().any(|id| id == it.get_id()));
    let are_choices = command.get_groups().any(|it| !it.clone().is_multiple() && has_both(it));
    a != b && (excludes(a, b) || excludes(b, a) || are_choices)
}

/// Found by hand, since the parser can't run until it knows which flags the file supplies.
fn named_file() -> Result<Option<String>> {
    let mut args = env::args_os().map(|arg| arg.to_string_lossy().into_owned());
    let is_flag = |arg: &String| arg == "--config" || arg.starts_with("--config=");
    let Some(flag) = args.find(is_flag) else { return Ok(None) };
    let path = flag.split_once('=').map(|(_, path)| path.into()).or_else(|| args.next());
    // The parser would take one on each side of a command's name.
    ensure!(!args.any(|arg| is_flag(&arg)), usage("--config can be given only once"));
    Ok(path)
}

pub fn read(path: &Path) -> Result<Table> {
    let text = crate::text::read(path).context("can't read it")?;
    // The parser's own report quotes the line, which may hold a password.
    text.parse().map_err(|error: toml::de::Error| {
        let before = &text[..error.span().map_or(0, |span| span.start)];
        anyhow!("line {}: {}", before.matches('\n').count() + 1, error.message())
    })
}

fn apply(command: Command, table: &Table) -> Result<Command> {
    let mut unused = table.keys().map(String::as_str).collect();
    let command = with_defaults(command, table, &mut unused);
    match unused.first() {
        Some(key) => Err(anyhow!("there is no flag --{key}")),
        None => Ok(command),
    }
}

fn with_defaults(command: Command, table: &Table, unused: &mut BTreeSet<&str>) -> Command {
    let command = command.mut_args(|arg| {
        let Some((key, value)) = arg.get_long().and_then(|key| table.get_key_value(key)) else {
            return arg;
        };
        unused.remove(key.as_str());
        // Help would show the value, which may be a password. A switch has none to show.
        let shown = arg.get_action().takes_values();
        arg.default_values(words(value)).hide_default_value(shown).required(false)
    });
    command.mut_subcommands(|command| with_defaults(command, table, unused))
}

fn words(value: &Value) -> Vec<String> {
    match value {
        Value::Array(values) => values.iter().flat_map(words).collect(),
        Value::String(word) => vec![word.clone()],
        other => vec![other.to_string()],
    }
}
