//! Tokens, certificates and settings are read as editors and shells on Windows save them.

use std::fs;

use crate::{
    harness::{Blob, Cluster, Ran},
    mirror_safety::GRID,
};

#[test]
fn a_byte_order_mark_or_the_end_of_a_line_changes_nothing() {
    let cluster = Cluster::up(GRID);
    let token = cluster.listing().token;
    let status = |token: String| Ran::of(cluster.command("status").env("SHARDTIDE_TOKEN", token));
    status(format!("\u{feff}{token}\r\n")).ok();
    status(format!("{token}\r\n{token}")).fails(2, "which no token has");

    let mut settings =
        cluster.command("settings least-grace 0s --secret-file cluster/secret --coordinators");
    Ran::of(settings.arg(format!(" {0}, {0}", cluster.coordinator()))).ok();

    let certificate = serde_json::to_string(&cluster.put(&Blob::random(1000)).certificate).unwrap();
    for (command, text) in
        [("verify file", certificate), ("status --config file", format!("token = '{token}'"))]
    {
        let text = format!("\u{feff}{text}\r\n");
        let wide = |order: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(order));
        for bytes in [text.clone().into_bytes(), wide(u16::to_le_bytes), wide(u16::to_be_bytes)] {
            fs::write(cluster.path("file"), bytes).unwrap();
            cluster.run(command).ok();
        }
    }
}
