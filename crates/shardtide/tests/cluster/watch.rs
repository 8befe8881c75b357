//! `status --watch`, on a real terminal.

use std::process::Command;

use crate::harness::{Cluster, Ran, nodes, wait_for};

/// A tmux server of its own, with one window of 80 by 24.
struct Terminal<'a>(&'a Cluster);

impl Terminal<'_> {
    fn tmux(&self) -> Command {
        let mut tmux = Command::new("tmux");
        tmux.args(["-f", "/dev/null", "-S"]).arg(self.0.path("tmux"));
        tmux
    }

    fn run(&self, args: &str) {
        let command = self.0.command(args);
        let mut tmux = self.tmux();
        tmux.args(["new-session", "-d", "-x", "80", "-y", "24"]).arg(command.get_program());
        tmux.args(command.get_args());
        Ran::of(tmux.envs(command.get_envs().map(|(name, value)| (name, value.unwrap())))).ok();
    }

    #[track_caller]
    fn await_screen(&self, words: &str) -> String {
        wait_for(words, || {
            Some(Ran::of(self.tmux().args(["capture-pane", "-p"])).ok())
                .filter(|s| s.contains(words))
        })
    }
}

impl Drop for Terminal<'_> {
    fn drop(&mut self) {
        self.tmux().arg("kill-server").output().ok();
    }
}

#[test]
fn the_margin_stays_on_the_screen_through_trouble_and_an_outage() {
    let cluster = Cluster::up("--nodes 24 --gateways 2");
    cluster.fill();
    let terminal = Terminal(&cluster);
    terminal.run("status --watch");
    let calm = terminal.await_screen("24 active");
    assert!(calm.starts_with("Margin"), "{calm}");

    cluster.replace(&nodes(0..1));
    cluster.begin_held_change();
    cluster.kill(&[nodes(1..16), vec!["gateway-1".into()]].concat());
    let troubled = terminal.await_screen("1 of 2 gateways");
    assert!(troubled.contains("\n! "), "{troubled}");
    assert!(troubled.starts_with("Margin") && troubled.contains("more lines"), "{troubled}");

    cluster.kill(&["coordinator-0".into()]);
    let first = terminal.await_screen("OUT OF DATE");
    let redrawn = || Some(terminal.await_screen("Margin")).filter(|screen| *screen != first);
    let stale = wait_for("it has tried again", redrawn);
    assert!(stale.starts_with("OUT OF DATE") && stale.contains("\nMargin"), "{stale}");
}
