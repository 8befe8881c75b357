//! Other ways to the page: another browser, a proxy, another gateway, and the browser's history.

use std::{
    fs,
    io::{Write, copy, sink},
    net::{Shutdown, TcpListener, TcpStream},
    process::Command,
};

use super::*;
use crate::{
    harness::{Running, wait_for},
    mirror_safety::GRID,
    security::free_address,
};

/// With a bucket, and a file `cut.mxf` of two parts.
fn with_a_cut(flags: &str) -> Cluster {
    let cluster = Cluster::up(&format!("{GRID} --dead-after 1h {flags}"));
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    shell(&cluster, "echo | b3sum --raw -l 34000000 >cut.mxf");
    cluster
}

/// nginx, which speaks HTTPS and HTTP/2 to browsers. Also gives its URL.
fn proxy(cluster: &Cluster, rules: &str) -> (Running, String) {
    cluster.self_sign("127.0.0.1", "proxy.pem", "proxy.key");
    let (address, gateway) = (free_address(), &cluster.listing().gateways[0]);
    let spools = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let spools = spools.map(|it| format!("{it}_temp_path {it};")).concat();
    let settings = format!(
        "daemon off; master_process off; pid proxy.pid; events {{}}
        http {{
            access_log off; {spools}
            server {{
                listen {address} ssl http2; ssl_certificate proxy.pem; ssl_certificate_key proxy.key;
                client_max_body_size 0; proxy_set_header Host $http_host;
                location / {{ proxy_pass {gateway}; {rules} }}
            }}
        }}"
    );
    fs::write(cluster.path("proxy.conf"), settings).unwrap();
    let flags = ["-e", "stderr", "-c", "proxy.conf", "-p"];
    let running = Running::of(Command::new("nginx").args(flags).arg(cluster.path("")));
    eventually("nginx listens", || TcpStream::connect(&address).is_ok());
    (running, format!("https://{address}"))
}

fn a_days_work_over_https_behind_a_proxy(start: fn(&str) -> Browser) {
    let cluster = with_a_cut("");
    let (_proxy, url) = proxy(&cluster, "");
    let browser = start(&format!("{url}/files"));
    sign_in(&browser, &cluster, "editor");
    // Firefox gives such a name for one that isn't UTF-8.
    fs::write(cluster.path("caf\u{fffd}"), "take").unwrap();
    browser.choose("#files", &cluster.path("caf\u{fffd}"));
    browser.sees("#problem", "can't read the name");
    let name = "a+b %2F&c#d?é";
    shell(&cluster, &format!("printf master >'{name}'"));
    browser.choose("#files", &cluster.path("cut.mxf"));
    browser.choose("#files", &cluster.path(name));
    browser.sees("#progress", "2 of 2 files saved");
    open(&browser, "cut.mxf");
    let link = property(&browser, ".download", "href");
    assert!(link.as_str().unwrap().starts_with(&url), "{link}");
    shell(&cluster, &format!("curl -fsS --cacert proxy.pem {link} | cmp - cut.mxf"));
    browser.click("dialog .close");

    let stored = || shell(&cluster, &format!("shardtide get 's3://reels/{name}' -o -"));
    shell(&cluster, &format!("printf draft >'{name}'"));
    browser.choose("#files", &cluster.path(name));
    browser.sees("#failed", "already there");
    browser.sees("#stop", "Close");
    assert_eq!(stored(), "master");
    browser.click("#replace-all");
    browser.sees("#progress", "3 of 3 files saved");
    assert_eq!(stored(), "draft");
    open(&browser, name);
    browser.click(".versions .restore");
    browser.sees("dialog .versions", "5 B");
    browser.click("dialog .delete");
    browser.confirm();
    browser.sees("#shown", "No files");
    browser.click("#deleted");
    browser.click("#entries .restore");
    browser.sees("#entries", "Brought back");
    assert_eq!(stored(), "master");

    let form = format!(
        "import subprocess
fields = s3.generate_presigned_post('reels', 'posted')['fields'].items()
subprocess.run(['curl', '-i', '--cacert', 'proxy.pem', '-Hx-forwarded-proto: https',
    *(f'-F{{k}}={{v}}' for k, v in fields), '-Ffile=@/dev/null', '{url}/s3/reels'])"
    );
    assert!(boto3(&cluster, &form).contains(&format!("location: {url}/s3/reels/posted")));
}

#[test]
fn chromium_works_over_https_behind_a_proxy() {
    a_days_work_over_https_behind_a_proxy(Browser::open);
}

#[test]
fn firefox_works_over_https_behind_a_proxy() {
    a_days_work_over_https_behind_a_proxy(Browser::firefox);
}

#[test]
fn a_file_that_is_too_large_for_a_proxy_is_said_not_to_be_saved() {
    let cluster = with_a_cut("");
    let gateway = &cluster.listing().gateways[0];
    let as_by_default =
        format!("location /s3 {{ client_max_body_size 1m; proxy_pass {gateway}; }}");
    let (_proxy, url) = proxy(&cluster, &as_by_default);
    let browser = Browser::open(&format!("{url}/files"));
    sign_in(&browser, &cluster, "editor");
    browser.choose("#files", &cluster.path("cut.mxf"));
    browser.sees("#failed", "Not saved: A proxy");
}

#[test]
fn one_lost_answer_stops_no_upload() {
    let cluster = with_a_cut("");
    let browser = Browser::open(&format!("{}/files", cluster.listing().gateways[0]));
    sign_in(&browser, &cluster, "editor");
    // The first try of each write is sent twice, as by Chromium when a connection closes with no answer.
    browser.run(
        "const seen = new Set();
        window.XMLHttpRequest = class extends XMLHttpRequest {
            open(method, url) { super.open(method, url); this.copy = {method, url, headers: {}}; }
            setRequestHeader(name, value) { super.setRequestHeader(name, value); this.copy.headers[name] = value; }
            async send(body) {
                const id = this.copy.headers['amz-sdk-invocation-id'];
                if (body && !seen.has(id)) await (await fetch(this.copy.url, {...this.copy, body})).text();
                seen.add(id);
                super.send(body);
            }
        }; null",
    );
    fs::write(cluster.path("take"), "take").unwrap();
    browser.choose("#files", &cluster.path("cut.mxf"));
    browser.choose("#files", &cluster.path("take"));
    browser.sees("#progress", "2 of 2 files saved");
    assert_eq!(cluster.run("events s3://reels/take --json").ok().lines().count(), 1);
}

#[test]
fn a_completion_that_fails_after_its_200_is_tried_again() {
    let cluster = with_a_cut("");
    let dying = TcpListener::bind("127.0.0.1:0").unwrap();
    dying.set_nonblocking(true).unwrap();
    let (address, mended) = (dying.local_addr().unwrap(), cluster.path("mended"));
    let rules = format!(
        "set $asked $request_method$args; if (-f {mended:?}) {{ set $asked other; }}
        if ($asked ~ ^POSTuploadId) {{ proxy_pass http://{address}; }}"
    );
    let (_proxy, url) = proxy(&cluster, &rules);
    let browser = Browser::open(&format!("{url}/files"));
    sign_in(&browser, &cluster, "editor");
    browser.choose("#files", &cluster.path("cut.mxf"));

    // As a gateway's answer ends, and as it does if something on the way has dropped its length.
    for length in ["content-length: 9999\r\n", ""] {
        let (mut socket, _) = wait_for("the page asks for the completion", || dying.accept().ok());
        if length.is_empty() {
            fs::write(&mended, "").unwrap();
        }
        let head =
            format!("HTTP/1.1 200 OK\r\nx-amz-request-id: 1\r\nx-accel-buffering: no\r\n{length}");
        write!(socket, "{head}\r\n<?xml version=\"1.0\" encoding=\"UTF-8\"?>   ").unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        copy(&mut socket, &mut sink()).ok();
    }
    browser.sees("#progress", "1 of 1 file saved");
    shell(&cluster, "shardtide get s3://reels/cut.mxf -o - | cmp - cut.mxf");
}

#[test]
fn an_upload_goes_on_through_another_gateway() {
    let cluster = with_a_cut("--gateways 2");
    let browser = page(&cluster, "editor --role add");
    let token = browser.eval("sessionStorage.token");
    pass_parts(&browser, 1);
    browser.choose("#files", &cluster.path("cut.mxf"));
    await_parts(&cluster, 1);
    cluster.kill(&["gateway-0".into()]);

    let other = &cluster.listing().gateways[1];
    browser.visit(&format!("{other}/files/#bucket=reels"));
    browser.enter("#token", token.as_str().unwrap());
    browser.sees("#unfinished", "cut.mxf");
    pass_parts(&browser, 2);
    browser.choose("#files", &cluster.path("cut.mxf"));
    browser.sees("#progress", "1 of 1 file saved");
    assert_eq!(browser.eval("Math.min(...sent)"), 2, "the saved part was sent again");
    let get = format!("shardtide get s3://reels/cut.mxf --endpoint {other} -o - | cmp - cut.mxf");
    shell(&cluster, &get);
}

#[test]
fn going_back_after_signing_out_shows_no_page_that_is_signed_in() {
    let cluster = Cluster::up(GRID);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let browser = page(&cluster, "editor");
    let is_signed_out = || {
        browser.sees("#sign-in", "Sign in");
        assert_eq!(property(&browser, "main", "hidden"), true);
    };
    browser.click("#sign-out");
    is_signed_out();
    browser.back();
    is_signed_out();

    // The browser keeps a page that has been left, with all that its scripts hold.
    sign_in(&browser, &cluster, "second");
    browser.sees("#shown", "No files");
    browser.click("header a");
    browser.sees("#map", "");
    browser.click("#sign-out");
    is_signed_out();
    browser.back();
    browser.sees("#summary", "Files");
    is_signed_out();
}
