//! `status --watch`. On a terminal it never draws more than fits, so the margin stays at the top.

use std::{
    io::{IsTerminal, stdout},
    time::Duration,
};

use anyhow::Result;
use protocol::report::Status;
use terminal_size::{Height, Width, terminal_size_of};
use textwrap::core::display_width;
use tokio::time::{Instant, sleep};

use crate::{
    api::Api,
    failure::may_pass,
    nodes,
    output::{Output, time},
    status,
};

const EVERY: Duration = Duration::from_secs(1);

/// No fact or warning takes more lines than this, so that a long one hides no other.
const MOST_LINES: usize = 3;

/// Goes on until it is interrupted, through outages too.
pub async fn run(api: &Api, output: Output) -> Result<()> {
    let (mut last, mut answered) = (None, Instant::now());
    loop {
        let outage = match api.status().await {
            Ok(status) => {
                (last, answered) = (Some(status), Instant::now());
                None
            }
            Err(error) if may_pass(&error) => Some(format!("{error:#}")),
            Err(error) => return Err(error),
        };
        let reader_stays = match (&last, outage) {
            (_, outage) if stdout().is_terminal() && !output.is_json() => {
                let silence = time(answered.elapsed().as_secs_f64());
                let notice = outage.map(|why| format!("OUT OF DATE by {silence}: {why}"));
                let (Width(width), Height(height)) =
                    terminal_size_of(stdout()).unwrap_or((Width(80), Height(24)));
                let lines = draw(last.as_ref(), notice, width.into(), height.into());
                output.offer(&last, format!("\x1b[H\x1b[J{}", lines.join("\n")))?
            }
            (Some(status), None) => {
                output.offer(status, format!("\n{}", status::describe(status)))?
            }
            (_, outage) => {
                eprintln!("{}; trying again", outage.unwrap_or_default());
                true
            }
        };
        if !reader_stays {
            return Ok(());
        }
        sleep(EVERY).await;
    }
}

/// What matters most comes first. The screen's last row is left for the cursor.
fn draw(
    status: Option<&Status>,
    notice: Option<String>,
    width: usize,
    height: usize,
) -> Vec<String> {
    let mut lines = notice.map(|notice| paragraph("", &notice, width)).unwrap_or_default();
    if let Some(status) = status {
        for (label, fact) in status::changing_facts(status) {
            lines.extend(paragraph(&format!("{label:13}"), &fact, width));
        }
        lines.push(String::new());
        lines.extend(status.warnings.iter().flat_map(|warning| paragraph("! ", warning, width)));
        let troubled = nodes::troubled(&status.nodes);
        if !troubled.is_empty() {
            lines.extend(nodes::list_briefly(&troubled).lines().map(String::from));
        }
    }
    let rows = height.saturating_sub(1).max(2);
    if lines.len() > rows {
        let hidden = lines.drain(rows - 1..).count();
        lines
            .push(format!("... {hidden} more lines; see `shardtide status` and `shardtide nodes`"));
    }
    lines.iter().map(|line| clip(line, width)).collect()
}

/// Wraps a text beside its label.
fn paragraph(label: &str, text: &str, width: usize) -> Vec<String> {
    let indent = " ".repeat(label.len());
    let style = textwrap::Options::new(width).initial_indent(label).subsequent_indent(&indent);
    let style = style.word_splitter(textwrap::WordSplitter::NoHyphenation);
    let mut lines = Vec::from_iter(textwrap::wrap(text, style).into_iter().map(String::from));
    if lines.len() > MOST_LINES {
        lines.truncate(MOST_LINES);
        lines[MOST_LINES - 1] += " ...";
    }
    lines
}

fn clip(line: &str, width: usize) -> String {
    let mut line = line.to_owned();
    if display_width(&line) > width {
        while display_width(&line) + "...".len() > width && line.pop().is_some() {}
        line += "...";
    }
    line
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_long_warning_leaves_room_for_others() {
        let lines = super::paragraph("! ", &"trouble ".repeat(300), 80);
        assert!(lines.len() == 3 && lines[2].ends_with("..."), "{lines:?}");
    }
}
