//! PostgreSQL's own settings: those that may lose commits, and those that must not matter.

use ledger::testing::Postgres;
use reqwest::Method;
use serde_json::json;

use crate::harness::{Blob, Cluster, Ran, SMALL, assert_try_later, eventually, psql, wait_for};

fn set(server: &Postgres, setting: &str, value: &str) {
    psql(&server.url(), &format!("ALTER SYSTEM SET {setting} = '{value}'"));
    psql(&server.url(), "SELECT pg_reload_conf()");
}

fn warns(cluster: &Cluster, words: &str) -> bool {
    cluster.status().warnings.iter().any(|it| it.contains(words))
}

fn refuses_only_uploads(server: &Postgres, url: &str, setting: &str, [safe, risky]: [&str; 2]) {
    set(server, setting, safe);
    let cluster = Cluster::up(&format!("{SMALL} --ledger {url}"));
    let blobs = [Blob::random(100_000), Blob::random(100_000)];
    cluster.put(&blobs[0]);
    cluster.run("token create ada").ok();

    set(server, setting, risky);
    eventually("status says why", || warns(&cluster, setting));
    let ready = |path| cluster.anonymous(Method::GET, path).send().unwrap();
    eventually("the gateway says why", || ready("/readyz").text().unwrap().contains(setting));
    assert_try_later(cluster.try_put(&blobs[1]).unwrap());
    assert!(cluster.try_put(&blobs[0]).unwrap().text().unwrap().contains(setting));
    assert_eq!(cluster.status().blobs, 1);
    assert!(ready("/readyz/reads").status().is_success());
    cluster.read_back(&blobs[..1]);
    cluster.run("token revoke ada").ok();

    set(server, setting, safe);
    eventually("status is quiet", || !warns(&cluster, setting));
    cluster.put(&blobs[1]);
}

#[test]
fn no_upload_is_confirmed_without_fsync() {
    let server = Postgres::start();
    refuses_only_uploads(&server, &server.url(), "fsync", ["on", "off"]);
}

#[test]
fn no_upload_is_confirmed_on_several_servers_without_a_synchronous_standby() {
    let primary = Postgres::start();
    let standby = primary.standby();
    let url = Postgres::url_of(&[primary.dir(), standby.dir()]);
    refuses_only_uploads(&primary, &url, "synchronous_standby_names", ["*", ""]);
}

#[test]
fn nor_while_any_standby_may_confirm_a_commit_for_a_server_of_patronis() {
    refuses_under_patroni("*");
}

#[test]
fn nor_while_patronis_quorum_is_of_any_standby() {
    refuses_under_patroni("ANY 1 (*)");
}

fn refuses_under_patroni(any_standby: &str) {
    let as_patroni =
        "-c cluster_name=a -c hot_standby=on -c wal_log_hints=on -c track_commit_timestamp=off";
    let primary = Postgres::start_with(as_patroni);
    let standby = primary.standby();
    let name = wait_for("the standby streams", || {
        let names = "SELECT application_name FROM pg_stat_replication WHERE flush_lsn IS NOT NULL";
        Some(psql(&primary.url(), names)).filter(|it| !it.is_empty())
    });
    let url = Postgres::url_of(&[primary.dir(), standby.dir()]);
    refuses_only_uploads(&primary, &url, "synchronous_standby_names", [&name, any_standby]);
}

#[test]
fn nor_is_a_hold_or_an_upload_in_parts_and_local_up_fails() {
    let server = Postgres::start();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", server.url()));
    let blobs = [Blob::random(5000), Blob::random(5000)];
    cluster.put(&blobs[0]);
    let ask = |method, path: String| cluster.request(method, &path);
    let finish = |blob: &Blob| {
        let request = ask(Method::POST, format!("/v1/uploads/{}", blob.id));
        request.json(&json!({"parts": 1})).send().unwrap()
    };
    let send_part = || {
        let request = ask(Method::PUT, format!("/v1/uploads/{}/parts/1", blobs[1].id));
        request.body(blobs[1].bytes()).send().unwrap()
    };
    assert_eq!(send_part().status(), 204);
    let held = format!("/v1/blobs/{}", blobs[0].id);
    assert!(ask(Method::DELETE, held.clone()).send().unwrap().status().is_success());

    set(&server, "fsync", "off");
    eventually("status says why", || warns(&cluster, "fsync"));
    let hold = ask(Method::PUT, held + "/hold").send().unwrap();
    for refusal in [hold, finish(&blobs[0]), finish(&blobs[1]), send_part()] {
        assert_eq!(refusal.status(), 503, "{}", refusal.url());
        assert!(refusal.text().unwrap().contains("fsync"));
    }
    cluster.local("up --detach").fails(1, "fsync = off");
    cluster.read_back(&blobs[..1]);

    set(&server, "fsync", "on");
    cluster.local("up --detach").ok();
    assert_eq!([0, 1].map(|it| finish(&blobs[it]).status().as_u16()), [200, 201]);
}

#[test]
fn an_unsafe_ledger_can_be_rebuilt_and_a_test_can_have_it_confirm_uploads() {
    let server = Postgres::start();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", server.url()));
    let blobs = [Blob::random(100_000), Blob::random(100_000)];
    cluster.put(&blobs[0]);
    set(&server, "fsync", "off");
    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.read_back(&blobs[..1]);
    assert!(warns(&cluster, "Uploads are refused"));

    cluster.local("down").ok();
    let mut up = cluster.command("local up --detach --dir cluster");
    Ran::of(up.env("SHARDTIDE_UNSAFE_LEDGER", "1")).ok();
    cluster.put(&blobs[1]);
    assert!(warns(&cluster, "SHARDTIDE_UNSAFE_LEDGER"));
    cluster.local("down").ok();
}

#[test]
fn the_servers_defaults_for_sessions_do_not_matter() {
    let settings = [
        "bytea_output=escape",
        "standard_conforming_strings=off",
        "backslash_quote=off",
        "transform_null_equals=on",
        "array_nulls=off",
        "quote_all_identifiers=on",
        "default_transaction_isolation=serializable",
        "default_transaction_deferrable=on",
        "synchronous_commit=off",
        "statement_timeout=1min",
        "client_encoding=LATIN1",
        "client_min_messages=debug1",
        "datestyle=German",
        "timezone=Asia/Kolkata",
        "extra_float_digits=-15",
    ];
    let server = Postgres::start_with(&settings.map(|it| format!("-c {it}")).join(" "));
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", server.url()));
    let blobs = [Blob::random(100_000), Blob::random(100_000)];
    cluster.put(&blobs[0]);
    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.put(&blobs[1]);
    cluster.read_back(&blobs);
}
