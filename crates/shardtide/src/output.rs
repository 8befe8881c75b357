//! Answers, for people or for scripts, and progress on a terminal.

use std::{
    fmt::Display,
    io::{self, Write},
    time::Duration,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Answer in JSON, one line for each answer
    #[arg(long, display_order = 900)]
    json: bool,
}

impl Output {
    pub fn is_json(self) -> bool {
        self.json
    }

    pub fn show(self, answer: &impl Serialize, for_people: impl Display) -> Result<()> {
        self.offer(answer, for_people).map(drop)
    }

    /// For an answer that can't be asked for again.
    pub fn deliver(self, answer: &impl Serialize, for_people: impl Display) -> Result<()> {
        ensure!(self.offer(answer, for_people)?, "it is done, but nobody is reading the answer");
        Ok(())
    }

    /// Returns whether anybody is still reading.
    pub fn offer(self, answer: &impl Serialize, for_people: impl Display) -> Result<bool> {
        let text = if self.json { printable_json(answer)? } else { for_people.to_string() };
        match writeln!(io::stdout(), "{}", text.trim_end_matches('\n')) {
            // `head` has seen enough.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
            written => Ok(written.map(|()| true)?),
        }
    }
}

/// Text that somebody else chose, such as a key, without the codes that would command a terminal.
pub fn printable(text: impl Display) -> String {
    escape_controls(&text.to_string(), |control| control.escape_default().to_string())
}

/// JSON itself escapes only the control characters below the space.
fn printable_json(answer: &impl Serialize) -> Result<String> {
    let json = serde_json::to_string(answer)?;
    Ok(escape_controls(&json, |control| format!("\\u{:04x}", u32::from(control))))
}

fn escape_controls(text: &str, escape: impl Fn(char) -> String) -> String {
    text.chars().fold(String::new(), |mut escaped, next| {
        if next.is_control() {
            escaped += &escape(next)
        } else {
            escaped.push(next)
        }
        escaped
    })
}

/// The first few, and how many more there are.
pub fn few(names: &[String], most: usize) -> String {
    match names.len() {
        0 => "none".into(),
        all if all <= most => names.join(", "),
        all => format!("{} and {} more", names[..most].join(", "), all - most),
    }
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

/// Rounded down, so that it never seems to have reached a limit that it hasn't.
pub fn percent(fraction: f64) -> String {
    format!("{}%", (100.0 * fraction).floor())
}

/// In the two largest units that it has, such as `3h 20m`.
pub fn time(seconds: f64) -> String {
    let exact = humantime::format_duration(Duration::from_secs(seconds.ceil() as u64));
    exact.to_string().split(' ').take(2).collect::<Vec<_>>().join(" ")
}

/// Lines up rows under their first.
pub fn table<const N: usize>(rows: &[[String; N]]) -> String {
    let widths: [_; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

/// A bar that counts bytes. It shows only if standard error is a terminal.
pub fn bar(label: impl ToString, after: &str) -> ProgressBar {
    let template =
        format!("{{prefix}} [{{bar:24}}] {{decimal_bytes}}/{{decimal_total_bytes}} {after}");
    let style = ProgressStyle::with_template(&template).expect("a valid template");
    ProgressBar::new(0)
        .with_style(style.progress_chars("=> "))
        .with_prefix(label.to_string())
        .with_finish(ProgressFinish::AndClear)
}

pub fn transfer_bar(label: &str, bytes: u64) -> ProgressBar {
    let bar = bar(label, "{decimal_bytes_per_sec}, {eta} left");
    bar.set_length(bytes);
    bar
}

/// A line of progress. It too shows only on a terminal.
pub fn line() -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_msg}").expect("a valid template");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}
