//! What `scripts/package` builds.

use crate::harness::{Cluster, Ran};

#[test]
fn the_debian_package_has_all_that_its_units_run() {
    let script = r#"
        dpkg-deb --extract "$("$0" deb | grep /shardtide_)" root
        dpkg-deb --extract shardtide-ledger_*.deb root
        version=$(root/usr/lib/shardtide/bin/patroni --version)
        dpkg --compare-versions "${version#patroni }" ge 5
        root/usr/lib/shardtide/bin/patroni --help
        root/usr/bin/shardtide --version
        for unit in root/lib/systemd/system/shardtide{,-gateway,-coordinator,-node@}.service; do
            test -x "root$(grep -oP '^ExecStart=\K\S+' "$unit")"
            grep -x Restart=always "$unit"
        done
        zgrep -c 'DATA/node' root/usr/share/man/man1/shardtide-fleet-up.1.gz
        grep -c fleet root/usr/share/bash-completion/completions/shardtide"#;
    let (cluster, mut bash) = (Cluster::unstarted(), std::process::Command::new("bash"));
    bash.args(["-euxo", "pipefail", "-c", script]).current_dir(cluster.path(""));
    bash.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/package"));
    Ran::of(bash.env("SHARDTIDE", env!("CARGO_BIN_EXE_shardtide")).env("PACKAGES", ".")).ok();
}
