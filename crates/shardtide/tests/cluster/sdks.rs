//! AWS's SDKs on their defaults, and a page of another origin, in the middle of a change. The programs are
//! in `tests/sdks`. Each test has a network of its own, so they can reach nothing but its cluster.

use std::{fs, net::TcpStream, process::Command};

use crate::{
    clients::during_a_change,
    harness::{Blob, Browser, Ledger, Running, eventually, isolated, shell},
};

const SETTINGS: &str = concat!(
    "export HOME=$PWD AWS_REGION=$AWS_DEFAULT_REGION AWS_EC2_METADATA_DISABLED=true LC_ALL=C.UTF-8
    sources='",
    env!("CARGO_MANIFEST_DIR"),
    "/tests/sdks'
    built=$sources/../../../../target/sdks"
);

/// `transfer BUCKET PREFIX FROM TO` uploads a folder and downloads the bucket, which also has what the AWS
/// CLI has sent in parts of another size. It runs by address, and then with the bucket in the host's name.
fn transfers_a_folder(transfer: &str) {
    if !isolated() {
        return;
    }
    let cluster = during_a_change(Ledger::Sqlite, |cluster| {
        fs::create_dir(cluster.path("day")).unwrap();
        let files =
            [("master.mov", 21 << 20), ("täke +&1.mov", 300_000), ("notes", 9), ("empty", 0)];
        for (name, len) in files {
            fs::write(cluster.path("day").join(name), Blob::random(len).bytes()).unwrap();
        }
        let script = format!(
            "{SETTINGS}
            transfer() {{ {transfer}; }}
            echo 127.0.0.1 localhost s3.reel.test reels.s3.reel.test > hosts
            mount --bind hosts /etc/hosts
            aws s3 mb s3://reels
            aws s3 sync --quiet day s3://reels/cli
            for host in 127.0.0.1 s3.reel.test; do
                AWS_ENDPOINT_URL=http://$host:${{AWS_ENDPOINT_URL##*:}} transfer reels $host day $host
                diff -r day $host/$host
                diff -r day $host/cli
            done"
        );
        shell(cluster, &script);
    });
    shell(
        &cluster,
        "aws s3 sync --quiet s3://reels back; for it in back/*; do diff -r day $it; done",
    );
}

#[test]
fn go_transfers_a_folder() {
    transfers_a_folder(r#""$built/transfer" "$@""#);
}

#[test]
fn java_transfers_a_folder() {
    transfers_a_folder(r#"java -cp "$built/jars/*" "$sources/java/Transfer.java" "$@""#);
}

#[test]
fn javascript_transfers_a_folder_and_signs_links() {
    transfers_a_folder(r#"node "$sources/js/transfer.mjs" "$@"; node "$sources/js/links.mjs" $1"#);
}

#[test]
fn a_page_of_another_origin_uploads_and_reads_once_the_bucket_allows_it() {
    if !isolated() {
        return;
    }
    let take = Blob::random(9_000_000);
    let cluster = during_a_change(Ledger::Sqlite, |cluster| {
        let site = r#"aws s3 mb s3://reels
            mkdir site
            cp "$sources/js/page.html" site
            node "$sources/js/site.mjs" reels > site/signed.json"#;
        shell(cluster, &format!("{SETTINGS}\n{site}"));
        fs::write(cluster.path("site/take.mov"), take.bytes()).unwrap();
        let serve = ["-m", "http.server", "--bind", "127.0.0.1", "80"];
        let _site =
            Running::of(Command::new("python3").args(serve).current_dir(cluster.path("site")));
        eventually("the site is up", || TcpStream::connect("127.0.0.1:80").is_ok());

        let browser = Browser::open("http://127.0.0.1/page.html");
        browser.sees("output", "ready");
        browser.click("#put");
        browser.sees("output", "blocked");
        let manual = include_str!("../../../../docs/s3.md");
        let mut examples = manual.split("```").filter_map(|block| block.strip_prefix("sh\n"));
        let allow = examples.find(|it| it.contains("put-bucket-cors")).unwrap();
        shell(cluster, &allow.replace("https://cut.example.com", "http://127.0.0.1"));
        browser.click("#put");
        browser.sees("output", &format!("saved {}, read 1000", take.id));
        browser.click("#post");
        browser.sees("body", "form/täke.mov");
    });
    shell(
        &cluster,
        "for key in put.mov form/täke.mov; do aws s3 cp s3://reels/$key - | cmp - site/take.mov; done",
    );
}
