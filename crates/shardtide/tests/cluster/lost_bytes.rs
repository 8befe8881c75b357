//! Beyond f bytes are lost, and nobody may then be told that they are safe.

use std::{
    fs,
    io::{self, BufRead, BufReader, Write},
    process::Stdio,
    thread,
};

use protocol::{
    catalog::{Listed, Multipart, SavedPart},
    report::NodeState,
};
use reqwest::{
    Method,
    blocking::{Body, Response},
};
use serde_json::json;

use crate::harness::{
    Blob, Cluster, Running, assert_try_later, eventually, nodes, shell, small_and_losable,
};

also_on_red_stuff!(
    a_completion_that_is_repeated_after_its_blob_was_lost_does_not_succeed,
    put_sends_again_a_part_whose_holders_are_dead_and_replaced,
    a_blob_that_status_names_as_lost_does_not_pass_for_saved,
    a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object,
    a_lost_object_passes_for_no_empty_folder_under_another_name
);

/// Empties the first nodes, and has them rejoin. Three leave every stripe readable, and eight none.
fn empty(cluster: &Cluster, count: usize) {
    cluster.operate("repair-rate 20KB").ok();
    cluster.wipe(&nodes(0..count));
    cluster.start(&nodes(0..count));
    eventually("it is known", || cluster.status().margin_shards <= 100 - 50 * count as i64);
}

/// A resumable upload of three parts, whose file is `master`.
struct Upload<'a> {
    cluster: &'a Cluster,
    blob: Blob,
}

impl Upload<'_> {
    fn new(cluster: &Cluster) -> Upload<'_> {
        let blob = Blob::random(3 * Blob::part());
        fs::write(cluster.path("master"), blob.bytes()).unwrap();
        Upload { cluster, blob }
    }

    fn path(&self) -> String {
        format!("/v1/uploads/{}", self.blob.id)
    }

    fn send(&self, number: usize) {
        let request = self.cluster.request(Method::PUT, &format!("{}/parts/{number}", self.path()));
        let bytes = self.blob.bytes()[(number - 1) * Blob::part()..][..Blob::part()].to_vec();
        assert_eq!(request.body(bytes).send().unwrap().status(), 204);
    }

    fn list(&self) -> Response {
        self.cluster.request(Method::GET, &self.path()).send().unwrap()
    }

    fn listed(&self) -> Vec<u32> {
        self.list().json::<Vec<SavedPart>>().unwrap().iter().map(|part| part.number).collect()
    }

    fn finish(&self) -> Response {
        self.cluster.request(Method::POST, &self.path()).json(&json!({"parts": 3})).send().unwrap()
    }
}

/// Runs a script that has these words for the objects of one bucket, and never retries.
#[track_caller]
fn s3(cluster: &Cluster, script: &str) -> String {
    let words = r#"
        export AWS_MAX_ATTEMPTS=1
        begin() { aws s3api create-multipart-upload --bucket reels --key whole \
            --query UploadId --output text > upload; }
        upload() { aws s3api "$@" --bucket reels --key whole --upload-id $(<upload); }
        send() { head -c 10M /dev/urandom > part$1
            upload upload-part --part-number $1 --body part$1 --query ETag --output text > etag$1; }
        listed() { upload list-parts --query 'Parts[].PartNumber' --output text | xargs; }
        finish() { upload complete-multipart-upload --multipart-upload \
            "Parts=[{PartNumber=1,ETag=$(<etag1)},{PartNumber=2,ETag=$(<etag2)}]"; }
        copy() { aws s3api copy-object --copy-source reels/$1 --bucket reels --key $2; }
        refused() { if "${@:2}" 2> why; then exit 1; fi; grep "($1)" why; }
    "#;
    shell(cluster, &format!("{words}{script}"))
}

#[test]
fn parts_that_were_lost_are_neither_listed_nor_certified() {
    let cluster = Cluster::up("");
    let upload = Upload::new(&cluster);
    upload.send(1);
    upload.send(2);
    empty(&cluster, 2);
    upload.send(3);
    assert_eq!(upload.listed(), [1, 2, 3], "they can be read");

    cluster.kill(&nodes(12..20));
    cluster.await_state(&nodes(12..20), NodeState::Dead);
    assert_try_later(upload.finish());
    cluster.start(&nodes(12..20));
    cluster.await_state(&nodes(12..20), NodeState::Active);
    assert_eq!(upload.listed(), [1, 2, 3], "they were only away");

    empty(&cluster, 8);
    upload.send(3);
    assert_eq!(upload.finish().status(), 409);
    assert_eq!(cluster.get(&upload.blob).status(), 404);
    assert_eq!(upload.listed(), [3]);
    assert_eq!(cluster.run("put master").ok().trim(), upload.blob.id);
    cluster.read_back(&[upload.blob]);
}

#[test]
fn beyond_f_no_upload_is_confirmed_on_a_copy_that_is_not_safe() {
    let cluster = Cluster::up("");
    let (small, large) = (Blob::random(10_000_000), Blob::random(25_000_000));
    let upload = Upload::new(&cluster);
    fs::write(cluster.path("large"), large.bytes()).unwrap();
    cluster.put(&small);
    cluster.put(&large);
    (1..=3).for_each(|number| upload.send(number));
    s3(&cluster, "aws s3 mb s3://reels; begin; send 1; send 2");
    empty(&cluster, 4);
    eventually("uploads work", || cluster.try_put(&Blob::random(9)).unwrap().status() == 201);

    assert_try_later(upload.finish());
    // They are neither vouched for nor denied, and the header has `put` send them again.
    let listing = upload.list();
    assert!(listing.headers().contains_key(Multipart::PART_SIZE_HEADER));
    assert_try_later(listing);
    s3(&cluster, "test \"$(listed)\" = '1 2'; refused ServiceUnavailable finish");
    cluster.put(&small);
    cluster.run("put large master").ok();
    cluster.kill(&nodes(4..6));
    cluster.read_back(&[small, large, upload.blob]);
}

/// It has fewer than f shards, but nobody can tell what it would bring back.
#[test]
fn no_part_is_called_lost_while_one_of_its_holders_is_dead() {
    let cluster = Cluster::up("");
    let (upload, dead) = (Upload::new(&cluster), nodes(19..20));
    (1..=3).for_each(|number| upload.send(number));
    cluster.kill(&dead);
    cluster.await_state(&dead, NodeState::Dead);
    empty(&cluster, 8);
    cluster.await_state(&nodes(0..8), NodeState::Active);
    for ask in [Upload::list, Upload::finish] {
        eventually("the dead holder is named", || {
            let answer = ask(&upload);
            assert_eq!(answer.status(), 503);
            answer.text().unwrap().contains("that have the parts are away: node-19")
        });
    }

    cluster.start(&dead);
    eventually("they are called lost", || upload.finish().status() == 409);
}

/// The new holders are alive, and say that they have nothing.
#[test]
fn parts_are_not_lost_while_their_previous_holders_are_away() {
    let cluster = Cluster::up("");
    let (upload, previous_holders) = (Upload::new(&cluster), nodes(0..8));
    (1..=3).for_each(|number| upload.send(number));
    cluster.replace(&previous_holders);
    cluster.begin_held_change();
    cluster.kill(&previous_holders);
    cluster.await_state(&previous_holders, NodeState::Dead);
    assert_try_later(upload.finish());
    assert_try_later(upload.list());
    assert_eq!(upload.list().text().unwrap().matches("(no heartbeat)").count(), 5);

    cluster.start(&previous_holders);
    cluster.await_state(&previous_holders, NodeState::Retiring);
    assert_eq!(upload.finish().status(), 201);
    cluster.read_back(&[upload.blob]);
}

/// As when their disks fail to mount after a power cut.
#[test]
fn previous_holders_that_start_empty_count_against_f_and_keep_what_they_later_find() {
    let cluster = Cluster::up("");
    let (blobs, previous_holders) = (cluster.fill(), nodes(0..8));
    cluster.replace(&previous_holders);
    cluster.begin_held_change();
    previous_holders.iter().for_each(|name| cluster.snapshot(name, &cluster.path(name)));
    cluster.wipe(&previous_holders);
    cluster.start_and_await_reports(&previous_holders);
    cluster.await_state(&previous_holders, NodeState::Retiring);
    eventually("it is known", || cluster.status().margin_shards <= -300);
    cluster.run("maintenance node-19 --for 1m").fails(1, "would be away");

    previous_holders.iter().for_each(|name| cluster.swap_disk(name, &cluster.path(name)));
    cluster.start(&previous_holders);
    cluster.let_finish();
    cluster.read_back(&blobs);
    eventually("it is mended", || cluster.status().margin_shards == 100);
}

#[test]
fn put_sends_again_what_is_lost_while_it_runs() {
    let cluster = Cluster::up("");
    let upload = Upload::new(&cluster);
    upload.send(1);
    // Meanwhile it can learn that the first part is there, but can't save the others.
    cluster.kill(&nodes(17..20));
    cluster.await_state(&nodes(17..20), NodeState::Dead);
    eventually("the part is listed", || upload.list().status() == 200);
    let mut put = cluster.command("put master");
    let mut put = Running::of(put.stdout(Stdio::null()).stderr(Stdio::piped()));
    let mut said = BufReader::new(put.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.next().unwrap().contains("can't be written"));

    empty(&cluster, 8);
    cluster.start(&nodes(17..20));
    let said = Vec::from_iter(said);
    assert!(put.0.wait().unwrap().success(), "{said:?}");
    cluster.read_back(&[upload.blob]);
}

/// Uploads a blob whose first stripe is saved before the loss, and its second after it.
fn outlast(cluster: &Cluster, holders: &[String], loss: impl FnOnce()) {
    let (blob, written) = (Blob::random(Blob::stripe() + 2_000_000), "sliver_written_bytes");
    let bytes = blob.bytes();
    let (early, late) = bytes.split_at(Blob::stripe() + 1_000_000);
    let (body, mut editor) = io::pipe().unwrap();
    let put = cluster.request(Method::PUT, "/v1/blobs").body(Body::new(body));
    let written = |name: &String| cluster.count(name, written, "upload");
    let before = Vec::from_iter(holders.iter().map(written));
    let put = thread::spawn(|| put.send().unwrap());
    editor.write_all(early).unwrap();
    let have_it = || holders.iter().zip(&before).all(|(name, &before)| written(name) > before);
    eventually("the first stripe is saved", have_it);
    let count =
        "sqlite3 -cmd '.timeout 60000' cluster/ledger/ledger.db 'SELECT count(*) FROM stripes'";
    eventually("and certified", || shell(cluster, count).trim() != "0");

    loss();
    editor.write_all(late).unwrap();
    drop(editor);
    assert_try_later(put.join().unwrap());
    assert_eq!(cluster.get(&blob).status(), 404);
    cluster.put(&blob);
    cluster.read_back(&[blob]);
}

#[test]
fn an_upload_that_outlasts_a_loss_is_not_certified() {
    let cluster = Cluster::up("");
    outlast(&cluster, &nodes(0..20), || empty(&cluster, 8));
}

/// Their previous holders are sound, but never had the upload.
#[test]
fn an_upload_that_outlasts_the_loss_of_new_holders_is_not_certified() {
    let cluster = Cluster::up("");
    let (_, successors) = (cluster.fill(), nodes(20..28));
    cluster.replace(&nodes(0..8));
    cluster.begin_held_change();
    outlast(&cluster, &nodes(8..28), || {
        cluster.wipe(&successors);
        cluster.start(&successors);
        cluster.await_state(&successors, NodeState::Active);
        eventually("it is known", || cluster.status().margin_shards <= -300);
    });
}

#[test]
fn s3_asks_again_for_parts_that_were_lost() {
    let cluster = Cluster::up("");
    s3(&cluster, "aws s3 mb s3://reels; begin; send 1; send 2");
    empty(&cluster, 8);
    let script = "
        refused InvalidPart finish
        send 2
        refused InvalidPart finish
        test \"$(listed)\" = 2
        send 1
        finish
        aws s3 cp s3://reels/whole - | cmp - <(cat part1 part2)";
    s3(&cluster, script);
}

#[test]
fn a_completion_that_is_repeated_after_its_blob_was_lost_does_not_succeed() {
    let cluster = Cluster::up(small_and_losable());
    s3(&cluster, "aws s3 mb s3://reels; begin; send 1; send 2; finish; finish");
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it is named", || !cluster.status().lost_blobs.is_empty());
    let sound = Blob::random(1000);
    eventually("uploads work", || cluster.try_put(&sound).is_ok_and(|it| it.status() == 201));
    let said = s3(&cluster, "finish 2>&1 || true");
    assert!(said.contains("ServiceUnavailable"), "{said}");
}

#[test]
fn a_lost_blob_can_be_held_but_not_copied() {
    let cluster = Cluster::up("");
    let blob = Blob::random(10_000_000);
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    let put = "aws s3api put-object --bucket reels --key master --body master";
    s3(&cluster, &format!("aws s3 mb s3://reels; {put}"));
    empty(&cluster, 3);
    s3(&cluster, "copy master early");

    empty(&cluster, 8);
    let script = "
        echo sound | aws s3 cp - s3://reels/old
        refused ServiceUnavailable copy master old
        test $(aws s3 cp s3://reels/old -) = sound
        begin
        refused ServiceUnavailable upload upload-part-copy --part-number 1 --copy-source reels/master";
    s3(&cluster, script);
    cluster.run(&format!("restore {}", blob.id)).fails(75, "it is held, but too few nodes have");
    let stat = cluster.run(&format!("stat {}", blob.id));
    assert!(stat.stdout.contains("held by"));
    stat.fails(75, "readable");
    s3(&cluster, &format!("{put}; copy master late; aws s3 cp s3://reels/late - | cmp - master"));
}

/// Such a change puts every volume in doubt, so the nodes are asked.
#[test]
fn within_f_parts_and_copies_get_through_a_large_change() {
    let cluster = Cluster::up("");
    let (mut blobs, upload) = (cluster.fill(), Upload::new(&cluster));
    (1..=3).for_each(|number| upload.send(number));
    s3(&cluster, "aws s3 mb s3://reels; begin; send 1; send 2");
    cluster.replace(&nodes(0..8));
    cluster.under_load(&mut blobs, |traffic| {
        cluster.begin_held_change();
        cluster.kill(&nodes(0..1));
        cluster.freeze(&nodes(19..20));
        assert_eq!(upload.listed(), [1, 2, 3]);
        assert_eq!(upload.finish().status(), 201);
        s3(&cluster, "test \"$(listed)\" = '1 2'; finish; copy whole again");
        traffic.go_on();
        cluster.let_finish();
    });
    cluster.read_back(&[upload.blob]);
    s3(&cluster, "aws s3 cp s3://reels/again - | cmp - <(cat part1 part2)");
}

#[test]
fn put_sends_again_a_part_whose_holders_are_dead_and_replaced() {
    let (cluster, blob, dead) =
        (Cluster::up(small_and_losable()), Blob::random(3 * Blob::part()), nodes(0..3));
    let (bytes, upload) = (blob.bytes(), format!("/v1/uploads/{}", blob.id));
    fs::write(cluster.path("master"), &bytes).unwrap();
    let part = cluster.request(Method::PUT, &format!("{upload}/parts/1"));
    assert_eq!(part.body(bytes[..100_000].to_vec()).send().unwrap().status(), 204);
    // One that is left from parts of another size, and that `put` won't send again.
    let part = cluster.request(Method::PUT, &format!("{upload}/parts/9"));
    assert_eq!(part.body(bytes[..100_000].to_vec()).send().unwrap().status(), 204);
    cluster.kill(&dead);
    cluster.await_state(&dead, NodeState::Dead);
    cluster.replace(&dead);
    cluster.operate("epoch advance").ok();
    eventually("the change has finished", || !cluster.status().changing);
    eventually("uploads work", || {
        cluster.try_put(&Blob::random(1000)).is_ok_and(|it| it.status() == 201)
    });

    assert_eq!(cluster.run("put master").ok().trim(), blob.id);
    cluster.read_back(&[blob]);
}

#[test]
fn a_blob_that_status_names_as_lost_does_not_pass_for_saved() {
    let (cluster, blob) = (Cluster::up(small_and_losable()), Blob::random(100_000));
    fs::create_dir(cluster.path("tapes")).unwrap();
    fs::write(cluster.path("tapes/master"), blob.bytes()).unwrap();
    cluster.put(&blob);
    let sync = "aws s3 sync tapes s3://reels --no-progress";
    s3(&cluster, &format!("touch -d yesterday tapes/master; aws s3 mb s3://reels; {sync}"));
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it is named", || !cluster.status().lost_blobs.is_empty());
    let sound = Blob::random(1000);
    eventually("uploads work", || cluster.try_put(&sound).is_ok_and(|it| it.status() == 201));

    let ask = |method, path: &str| cluster.request(method, path).send().unwrap();
    let statuses = |blob: &Blob| {
        [(Method::HEAD, ""), (Method::GET, "/certificate"), (Method::PUT, "/hold")]
            .map(|(method, what)| ask(method, &format!("{}{what}", blob.path())).status())
    };
    let listed_as_lost = || {
        let listed: Vec<Listed> = ask(Method::GET, "/v1/blobs").json().unwrap();
        assert_eq!(listed.len(), 2);
        Vec::from_iter(listed.iter().filter(|it| it.lost).map(|it| it.id.to_string()))
    };
    assert_eq!(statuses(&blob), [503; 3]);
    assert_eq!(statuses(&sound), [200; 3]);
    assert_eq!(listed_as_lost(), [&*blob.id]);
    let is_marked = |command: &str| {
        let ran = cluster.run(command);
        let is_marked = ran.stdout.contains("LOST");
        assert_eq!(ran.code, if is_marked && command.starts_with("stat") { 75 } else { 0 });
        is_marked
    };
    let marks = || [&*format!("stat {}", blob.id), "fixity s3://reels"].map(is_marked);
    assert!(marks() == [true; 2] && !is_marked(&format!("stat {}", sound.id)));
    let head = "aws s3api head-object --bucket reels --key master";
    s3(&cluster, &format!("refused 503 {head}"));
    let conditions = format!(
        "refused 503 {head} --if-none-match '*'
        refused ServiceUnavailable aws s3api put-object --bucket reels --key master --if-none-match '*'"
    );
    s3(&cluster, &conditions);

    // A sync neither skips it, nor puts an older file in the place of what may yet come back.
    let older = "mkdir old; head -c 100000 /dev/zero >old/master; touch -d 'last year' old/master";
    let said = s3(&cluster, &format!("{older}; aws s3 sync old s3://reels 2>&1 || echo failed"));
    assert!(said.contains("ServiceUnavailable") && said.ends_with("failed\n"), "{said}");
    assert!(said.contains("\"master\"") && !said.contains("upload:"), "{said}");
    // The same is said while nodes are only away, and a deletion would outlast that.
    let advice = said + &cluster.status().warnings.concat();
    assert!(!advice.contains("delete it"), "{advice}");
    s3(&cluster, "aws s3api list-objects-v2 --bucket reels --start-after master");

    s3(&cluster, &format!("aws s3 cp tapes/master s3://reels/master; {head}"));
    assert_eq!(statuses(&blob), [200; 3]);
    assert_eq!(marks(), [false; 2]);
    assert!(listed_as_lost().is_empty() && s3(&cluster, sync).is_empty());
    cluster.read_back(&[blob]);
}

#[test]
fn a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object() {
    let cluster = Cluster::up(small_and_losable());
    s3(&cluster, "aws s3 mb s3://reels; echo last copy >b; aws s3 cp b s3://reels/b");
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it is named", || !cluster.status().lost_blobs.is_empty());
    let sound = Blob::random(1000);
    eventually("uploads work", || cluster.try_put(&sound).is_ok_and(|it| it.status() == 201));
    let script = r#"
        echo sound >a; aws s3 cp a s3://reels/a; aws s3 cp a s3://reels/c
        refused ServiceUnavailable aws s3api list-objects-v2 --bucket reels
        # rclone takes an object that it can't look at for a folder, and would mirror that.
        aws s3 cp a s3://reels/b/notes
        refused ServiceUnavailable aws s3api list-objects-v2 --bucket reels --prefix b/
        aws s3 rm s3://reels/b/notes
        AWS_ACCESS_KEY_ID+=-rescue refused ServiceUnavailable aws s3api list-objects-v2 --bucket reels
        eval "$(SHARDTIDE_TOKEN=$(shardtide token create mirror --role read) shardtide token s3)"
        refused ServiceUnavailable aws s3api list-objects-v2 --bucket reels
        AWS_ACCESS_KEY_ID+=-rescue
        refused ServiceUnavailable aws s3api list-objects-v2 --bucket reels --prefix b/
        aws s3api list-objects-v2 --bucket reels --prefix a/
        mkdir rescued; cp b rescued
        aws s3 sync s3://reels rescued --delete || true
        cmp a rescued/a; cmp b rescued/b; cmp a rescued/c
        aws s3 sync rescued s3://reels --size-only --dryrun >unsaved; grep s3://reels/b unsaved
        if aws s3 sync s3://reels elsewhere 2>said; then exit 1; fi
        grep s3://reels/b said; test "$(ls elsewhere | xargs)" = "a c"
        aws s3api list-objects-v2 --bucket reels --query 'Contents[1].[StorageClass, ETag]' --output text"#;
    let said = s3(&cluster, script);
    assert!(said.ends_with("GLACIER\tNone\n"), "{said}");
}

/// It takes an rclone as old as Debian's to show the fault.
#[test]
fn a_lost_object_passes_for_no_empty_folder_under_another_name() {
    let cluster = Cluster::up(small_and_losable());
    let each_way = |command: &str| {
        format!(
            "export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=true RCLONE_CRYPT_PASSWORD=$(rclone obscure a)
            for way in filename-encryption=off directory-name-encryption=false; do
                export RCLONE_CRYPT_REMOTE=:s3:reels/$way; crypt=\"rclone --crypt-$way\"; {command}
            done"
        )
    };
    s3(&cluster, "aws s3 mb s3://reels; mkdir copies; echo last copy >copies/master");
    s3(&cluster, &each_way("$crypt copy copies/master :crypt:"));
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("they are named", || cluster.status().lost_blobs.len() >= 2);
    let sound = Blob::random(1000);
    eventually("uploads work", || cluster.try_put(&sound).is_ok_and(|it| it.status() == 201));
    let list = each_way("aws s3 ls s3://reels/$way/ 2>&1 || true");
    eventually("the gateway knows", || {
        s3(&cluster, &list).matches("have the bytes of").count() == 2
    });
    let sync = "$crypt --retries 1 --low-level-retries 1 sync :crypt:master copies && exit 1";
    s3(&cluster, &each_way(&format!("{sync}; grep last copies/master")));
    // Nor with a token that covers only that name.
    let scoped = r#"token=$(shardtide token create $RANDOM$RANDOM --role read --scope reels/$way/master)
        key=$(SHARDTIDE_TOKEN=$token shardtide token s3)"#;
    s3(
        &cluster,
        &each_way(&format!("{scoped}; (eval $key; {sync}; true); grep last copies/master")),
    );
    // Other clients can still begin a folder beside it, and this one can elsewhere.
    let begin = "AWS_MAX_ATTEMPTS=20 aws s3 sync copies s3://reels/$way/new
        rclone sync copies :s3:reels/new-$way";
    s3(&cluster, &each_way(begin));
}
