//! `put` and `get` exit with 0 only if the files are what the editor takes them for.

use std::{
    fs::{self, File},
    io::Write,
    thread,
};

use crate::harness::{Blob, Cluster, Line, Ran, SMALL, eventually, shell};

/// Runs `put`, and does something after that has looked at its files, and before it is answered.
/// The file for `-` is `master`.
fn put_while(cluster: &Cluster, args: &str, meanwhile: impl FnOnce()) -> Ran {
    let (gateway, line) =
        (["gateway-0".into()], Line::to(&cluster.listing().gateways[0], u64::MAX));
    cluster.freeze(&gateway);
    let mut put = cluster.command(&format!("put {args} --endpoint {}", line.url));
    if args == "-" {
        put.stdin(File::open(cluster.path("master")).unwrap());
    }
    let put = thread::spawn(move || Ran::of(&mut put));
    eventually("put has called", || line.passed() > 0);
    meanwhile();
    cluster.thaw(&gateway);
    put.join().unwrap()
}

#[test]
fn put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out() {
    let cluster = Cluster::up(SMALL);
    let script = "mkdir -p day elsewhere; echo 1 > day/one; echo 2 > elsewhere/two
        ln -s ../elsewhere day/linked; cd day; shardtide put -r . > sums; cut -c67- sums; rm sums";
    assert_eq!(shell(&cluster, script), "./linked/two\n./one\n./sums\n");

    for make in ["ln -s /not/mounted day/bad", "ln -s . day/bad", "mkfifo day/bad"] {
        shell(&cluster, make);
        let put = cluster.run("put -r day");
        assert_eq!(put.stdout.lines().count(), 2, "the other files are saved all the same");
        put.fails(1, "day/bad");
        fs::remove_file(cluster.path("day/bad")).unwrap();
    }

    // Root may enter anything, unless it gives that up.
    let script = "mkdir day/bad; echo 3 > day/bad/three; chmod 644 day/bad
        as=(); ((EUID)) || as=(setpriv --bounding-set -dac_override,-dac_read_search)
        \"${as[@]}\" shardtide put -r day 2>&1 || echo exit $?; chmod 755 day/bad; rm -r day/bad";
    let said = shell(&cluster, script);
    assert!(said.contains("day/bad/three") && said.ends_with("exit 1\n"), "{said}");

    let add_a_file = || fs::write(cluster.path("day/late"), "4").unwrap();
    put_while(&cluster, "-r day", add_a_file).fails(1, "day/late");
}

#[test]
fn put_fails_if_the_file_changes_while_it_is_being_saved() {
    let cluster = Cluster::up(SMALL);
    let path = &cluster.path("master");
    let grow = || File::options().append(true).open(path).unwrap().write_all(b"more").unwrap();
    let replace = || {
        fs::write(cluster.path("newer"), "another cut").unwrap();
        fs::rename(cluster.path("newer"), path).unwrap();
    };
    // In one request, and in parts.
    for size in [1000, 25_000_000] {
        for change in [&grow as &dyn Fn(), &replace] {
            fs::write(path, Blob::random(size).bytes()).unwrap();
            let put = put_while(&cluster, "master", change);
            assert_eq!(put.stdout, "");
            put.fails(1, "it changed while it was being saved");
        }
    }
    put_while(&cluster, "-", grow).fails(1, "it changed while it was being saved");
}

#[test]
fn put_saves_all_of_a_file_whose_size_is_not_known() {
    let cluster = Cluster::up(SMALL);
    let id = blake3::hash(&fs::read("/proc/version").unwrap());
    assert_eq!(cluster.run("put /proc/version").ok(), format!("{id}\n"));
}

/// The links are the test's own, since a `get` that replaced them would replace the machine's.
#[test]
fn get_adds_exactly_the_blob_to_a_stream_and_replaces_no_link() {
    let cluster = Cluster::up(SMALL);
    let script = "head -c 100000 /dev/urandom > blob; id=$(shardtide put blob)
        ln -s /proc/self/fd/1 stdout; ln -s /proc/self/fd/3 third; ln -s nowhere dangling
        for to in stdout -; do
            shardtide get $id -o $to | cmp - blob
            shardtide get $id -o $to --json | cmp - blob
            { echo first; shardtide get $id -o $to; shardtide get $id -o $to; echo last; } > all
            cmp all <(echo first; cat blob blob; echo last)
        done
        echo first > log; shardtide get $id -o stdout >> log; shardtide get $id -o third 3>> log
        cmp log <(echo first; cat blob blob)
        if shardtide get $id -o dangling; then exit 1; fi
        echo old > copy; ln -s copy link; shardtide get $id -o link; cmp copy blob
        for link in stdout third dangling link; do test -L $link; done";
    shell(&cluster, script);
}

#[test]
fn a_key_cannot_command_the_terminal_of_whoever_looks_at_its_blob() {
    let cluster = Cluster::up(SMALL);
    let script = r#"echo cut > cut; id=$(b3sum --no-names cut); key=$'\e[2K\a\r\n\u009b1A'
        aws s3 mb s3://reels; aws s3api put-object --bucket reels --key "$key" --body cut
        for command in stat restore rm; do shardtide $command $id; shardtide $command $id --json; done
        shardtide fsck "s3://reels/$key"; shardtide fsck --jobs
        script -qec 'shardtide fixity s3://reels' /dev/null | sed 's/\r$//'"#;
    let shown = shell(&cluster, &format!("export LC_ALL=C.UTF-8\n{script}"));
    assert!(!shown.contains(|it: char| it.is_control() && it != '\n'), "{shown:?}");
    assert!(shown.contains(r"named s3://reels/\u{1b}[2K\u{7}\r\n\u{9b}1A"), "{shown}");
}
