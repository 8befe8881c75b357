//! Checking a delivery against its list, and telling a server of what has arrived.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    sync::mpsc,
    thread,
};

use serde_json::Value;

use crate::{
    harness::{Cluster, Ran, Running, SMALL, wait_for},
    undelete::boto3,
};

#[test]
fn a_file_that_differs_from_the_list_is_not_saved_and_one_that_is_missing_is_named() {
    let cluster = Cluster::up(SMALL);
    fs::create_dir_all(cluster.path("card/clips")).unwrap();
    let write =
        |name: &str, text: &str| fs::write(cluster.path(&format!("card/{name}")), text).unwrap();
    let entry = |name| {
        format!("<hash><file>clips/{name}</file><xxhash64be>44bc2cf5ad770999</xxhash64be></hash>")
    };
    write(
        "card.mhl",
        &format!("<hashlist>{}</hashlist>", ["good", "rotten", "missing"].map(entry).concat()),
    );
    for (name, text) in [("clips/good", "abc"), ("clips/rotten", "abd"), ("notes", "")] {
        write(name, text);
    }
    let put = || cluster.run("put -r ./card --to s3://reels/ --mhl card/card.mhl");
    let first = put();
    for words in
        ["rotten: its xxhash64be is", "missing: it is in the list", "notes is not in the list"]
    {
        assert!(first.code == 1 && first.stderr.contains(words), "{}", first.stderr);
    }
    let listed = cluster.run("ls -r s3://reels/clips/").ok();
    assert!(listed.contains("good") && !listed.contains("rotten"), "{listed}");
    ["clips/rotten", "clips/missing"].iter().for_each(|it| write(it, "abc"));
    put().ok();

    write("notes", "unchecked");
    let last = put();
    assert!(last.code == 1 && last.stderr.contains("its key has another file"), "{}", last.stderr);
    assert_eq!(cluster.run("get s3://reels/notes -o -").ok(), "");
}

/// Gives its URL, and each record that it has taken. It refuses every other request.
fn fickle_server() -> (String, mpsc::Receiver<Value>) {
    let (listener, (took, taken)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}/hook", listener.local_addr().unwrap());
    thread::spawn(move || {
        for (stream, status) in listener.incoming().zip([500, 204].into_iter().cycle()) {
            let mut stream = BufReader::new(stream.unwrap());
            let head = stream.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty());
            let length =
                head.filter_map(|it| it.strip_prefix("content-length: ")?.parse().ok()).last();
            let mut body = vec![0; length.unwrap()];
            stream.read_exact(&mut body).unwrap();
            if status == 204 {
                took.send(serde_json::from_slice::<Value>(&body).unwrap()["Records"][0].take())
                    .unwrap();
            }
            write!(
                stream.get_mut(),
                "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
            )
            .unwrap();
        }
    });
    (url, taken)
}

#[test]
fn a_server_is_told_of_each_upload_copy_and_deletion_in_order_through_refusals_and_restarts() {
    let (cluster, (url, taken)) = (Cluster::up(SMALL), fickle_server());
    let post = |flags: &str| {
        let mut command = cluster.command(&format!("events s3://reels --post {url} {flags}"));
        command.env("XDG_STATE_HOME", cluster.path("state"));
        command
    };
    let outline =
        |it: Value| format!("{} {}", it["eventName"], it["s3"]["object"]["key"]).replace('"', "");
    boto3(
        &cluster,
        "s3.create_bucket(Bucket='reels')\ns3.put_object(Bucket='reels', Key='a/é +', Body='cut')",
    );
    Ran::of(&mut post("")).fails(75, "answered 500");
    Ran::of(&mut post("")).ok();
    assert_eq!(Vec::from_iter(taken.try_iter().map(outline)), ["ObjectCreated:Put a/%C3%A9+%2B"]);

    let _follower = Running::of(&mut post("--follow"));
    let edit = "source = {'Bucket': 'reels', 'Key': 'a/é +'}
s3.copy_object(Bucket='reels', Key='copy', CopySource=source)
for key, send in ('parts-copy', lambda at: s3.upload_part_copy(**at, CopySource=source)['CopyPartResult']), ('parts', lambda at: s3.upload_part(**at, Body='cut')):
    at = {'Bucket': 'reels', 'Key': key, 'UploadId': s3.create_multipart_upload(Bucket='reels', Key=key)['UploadId']}
    s3.complete_multipart_upload(**at, MultipartUpload={'Parts': [{'PartNumber': 1, 'ETag': send(at | {'PartNumber': 1})['ETag']}]})
s3.delete_object(**source)";
    boto3(&cluster, edit);
    for expected in [
        "Created:Copy copy",
        "Created:Copy parts-copy",
        "Created:Put parts",
        "Removed:Delete a/%C3%A9+%2B",
    ] {
        assert_eq!(
            outline(wait_for(expected, || taken.try_recv().ok())),
            format!("Object{expected}")
        );
    }
}
