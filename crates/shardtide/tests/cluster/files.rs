//! `put` and `get` exit with 0 only if the files are what the editor takes them for.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

use crate::harness::{Blob, Cluster, Line, Ran, SMALL, eventually, shell};

/// Runs a command, and does something after that has looked at its files, and before it is answered.
/// The file for `-` is `master`.
fn run_while(cluster: &Cluster, args: &str, meanwhile: impl FnOnce()) -> Ran {
    let (gateway, line) =
        (["gateway-0".into()], Line::to(&cluster.listing().gateways[0], u64::MAX));
    cluster.freeze(&gateway);
    let mut command = cluster.command(&format!("{args} --endpoint {}", line.url));
    if args == "put -" {
        command.stdin(File::open(cluster.path("master")).unwrap());
    }
    let command = thread::spawn(move || Ran::of(&mut command));
    eventually("it has called", || line.passed() > 0);
    meanwhile();
    cluster.thaw(&gateway);
    command.join().unwrap()
}

fn put_while(cluster: &Cluster, args: &str, meanwhile: impl FnOnce()) -> Ran {
    run_while(cluster, &format!("put {args}"), meanwhile)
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

    shell(&cluster, "ln -s /not/mounted day/bad");
    let clear_away = || fs::remove_file(cluster.path("day/bad")).unwrap();
    put_while(&cluster, "-r day", clear_away).fails(1, "day/bad");

    let add_a_file = || fs::write(cluster.path("day/late"), "4").unwrap();
    put_while(&cluster, "-r day", add_a_file).fails(1, "day/late");

    shell(&cluster, "mkdir card; echo 5 > card/take");
    let pull_the_card = || fs::remove_file(cluster.path("card/take")).unwrap();
    put_while(&cluster, "-r day card", pull_the_card).fails(1, "card/take");

    // A camera gives each card's files the same names.
    shell(&cluster, "echo 5 > card/take; mkdir next; echo 6 > next/take");
    let swap_the_card = || drop(shell(&cluster, "mv card pulled; mv next card"));
    put_while(&cluster, "-r day card", swap_the_card).fails(1, "card/take");

    for args in ["put -r day", "put day/one"] {
        let nobody = std::io::pipe().unwrap().1;
        Ran::of(cluster.command(args).stdout(nobody)).fails(1, "nobody is reading");
    }
}

#[test]
fn put_fails_if_a_file_has_gone_before_its_last_look() {
    let cluster = Cluster::up(SMALL);
    // Its IDs fill the pipe, so it can't end before they are read.
    let script = r#"mkdir share; echo half > share/render; name=$(printf %0200d 0)
        deep=notes/$name/$name/$name/$name/$name/$name/$name/$name/$name/$name/$name/$name
        mkdir -p $deep; touch $deep/{1..40}
        shardtide put -r share notes 2> said | { read; rm share/render; cat; } || cat said"#;
    assert!(shell(&cluster, script).contains("share/render: can't look at it again"));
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
fn put_gives_up_at_once_on_a_read_error_and_for_now_on_parts_that_keep_being_lost() {
    let (dir, program) = (tempfile::tempdir().unwrap(), env!("CARGO_BIN_EXE_shardtide"));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/parts.py");
    let mut python = std::process::Command::new("python3");
    crate::harness::Ran::of(
        python.args(["-B", script]).env("SHARDTIDE", program).current_dir(&dir),
    )
    .ok();
}

/// The cases are in the script, which can write through a mapping.
#[test]
fn put_and_get_believe_neither_dates_nor_their_temporary_files() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/files.py");
    shell(&Cluster::up(SMALL), &format!("python3 -B '{script}'"));
}

#[test]
fn put_asks_a_share_anew_how_its_files_are() {
    let script = "echo 1 > master; strace -f -y -o calls -e trace=statx,write shardtide put master
        grep -A99 'write(1' calls | grep 'master>.*FORCE_SYNC'";
    shell(&Cluster::up(SMALL), script);
}

#[test]
fn put_lists_every_name_exactly_and_takes_no_file_for_standard_input() {
    let cluster = Cluster::up(SMALL);
    let script = r#"mkdir day; cd day
        for name in - take 'take ' $'take\r' $'take\nold' 'take\nold'; do echo "$name" > "./$name"; done
        shardtide put -r * < /dev/null > ../sums
        diff <(sed 's/\r/\\r/; s/^\\//' ../sums | sort) <(b3sum ./* | sed 's/\r/\\r/; s/^\\//; s,  ./,  ,' | sort)
        if shardtide put * < /dev/null; then exit 1; fi
        rm ./*; echo 1 > $'caf\xe9'; shardtide put -r . | cut -c68-; shardtide put -r . --json"#;
    let said = shell(&cluster, script);
    assert!(said.contains("\n./caf\\xe9\n") && said.contains("[46,47,99,97,102,233]"), "{said}");
}

#[test]
fn a_command_tries_all_its_arguments_and_exits_with_the_worst_code() {
    let cluster = Cluster::up(SMALL);
    let (unknown, blob) = (Blob::random(100).id, Blob::random(100));
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    let put = cluster.run("put missing master");
    assert_eq!(put.stdout.trim(), blob.id);
    put.fails(1, "missing");
    for (command, then) in [("rm", "nothing refers"), ("restore", "held by"), ("stat", "held by")] {
        let ran = cluster.run(&format!("{command} {unknown} {}", blob.id));
        assert!(ran.stdout.contains(then), "{command}: {}", ran.stdout);
        ran.fails(3, &unknown);
    }
    cluster.kill(&["gateway-0".into()]);
    for files in ["missing master", "master missing"] {
        cluster.run(&format!("put --retry-for 0s {files}")).fails(75, "missing");
    }
}

#[test]
fn rm_of_one_holders_hold_drops_no_other_whatever_a_file_of_settings_says() {
    let cluster = Cluster::up(SMALL);
    let script = r#"echo cut > cut; echo 'all = true' > admin.toml
        for name in alice bob; do id=$(shardtide put cut --token $(shardtide token create $name)); done
        curl -s -X DELETE -H "Authorization: Bearer $SHARDTIDE_TOKEN" -o /dev/null -w '%{http_code}' \
            "$SHARDTIDE_ENDPOINT/v1/blobs/$id?holder=bob&all=true" | grep -x 400
        shardtide rm --config admin.toml $id || test $? = 2
        echo 'holder = "alice"' > list.toml
        shardtide rm --config list.toml $id || test $? = 2
        shardtide ls --config list.toml | grep $id
        if shardtide --config list.toml ls --config admin.toml; then exit 1; fi
        shardtide rm --config list.toml --holder bob $id
        shardtide rm --config admin.toml --holder bob $id
        echo 'holder = "bob"' >> admin.toml
        shardtide rm --config admin.toml $id || test $? = 2
        test "$(shardtide stat $id | grep held)" = '  held by alice'"#;
    shell(&cluster, script);
}

#[test]
fn get_puts_only_its_own_file_in_place_and_only_as_its_disk_has_it() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(100_000));
    cluster.put(&blob);
    let (copy, partial) = (cluster.path("copy"), cluster.path(&format!(".shardtide-{}", blob.id)));
    let get = format!("get {} -o copy", blob.id);

    let begin_another = || fs::remove_file(&partial).and_then(|()| fs::write(&partial, "less"));
    run_while(&cluster, &get, || begin_another().unwrap()).fails(1, "removed or replaced");
    assert!(!copy.exists() && fs::read(&partial).unwrap() == b"less");

    // It was right when it was hashed, as in a cache whose disk had dropped the writes.
    fs::write(&partial, &blob.bytes()[..50_001]).unwrap();
    run_while(&cluster, &get, || fs::write(&partial, [0; 50_000]).unwrap()).ok();
    assert!(fs::read(&copy).unwrap() == blob.bytes());
}

/// As behind a proxy that sends chunks.
#[test]
fn get_keeps_a_blob_whose_answer_was_cut_after_its_last_byte() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (id, url) = (blake3::hash(b"master"), format!("http://{}", listener.local_addr().unwrap()));
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let status = if head.iter().any(|line| line.starts_with("range")) { 416 } else { 200 };
            let echo = head.iter().find(|line| line.starts_with("shardtide-echo"));
            let echo = echo.map_or("shardtide-echo: none", String::as_str);
            let fields = format!("{echo}\r\netag: {id}\r\ntransfer-encoding: chunked");
            write!(socket, "HTTP/1.1 {status} -\r\n{fields}\r\n\r\n6\r\nmaster\r\n").ok();
        }
    });
    let mut get = std::process::Command::new(env!("CARGO_BIN_EXE_shardtide"));
    get.args(["get", &id.to_hex(), "-o", "copy", "--token", "t", "--endpoint", &url]);
    Ran::of(get.current_dir(&dir)).ok();
    assert_eq!(fs::read(dir.path().join("copy")).unwrap(), b"master");
}

/// As on a share that keeps locks to each machine.
#[test]
fn two_gets_that_share_a_partial_file_do_not_spoil_it() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(100_000));
    cluster.put(&blob);
    let partial = cluster.path(&format!(".shardtide-{}", blob.id));
    let get = run_while(&cluster, &format!("get {} -o copy", blob.id), || {
        // The other has all of it, and has given it its own output's name.
        fs::write(&partial, blob.bytes()).unwrap();
        fs::rename(&partial, cluster.path("other")).unwrap();
    });
    get.fails(1, "");
    assert!(fs::read(cluster.path("other")).unwrap() == blob.bytes());
}

#[test]
fn get_succeeds_only_once_its_file_and_its_folder_are_synced() {
    let cluster = Cluster::up(SMALL);
    let script = r#"head -c 100000 /dev/urandom > blob; id=$(shardtide put blob); mkdir out
        traced() { strace -f -y -o calls -e 'trace=/^(fsync|rename.*)$' "$@"; }
        if traced -e inject=fsync:error=EIO shardtide get $id -o out/copy; then exit 1; fi
        test -z "$(ls -A out)"
        echo old > out/copy; chmod 640 out/copy
        traced shardtide get $id -o out/copy
        grep -A9 'rename.*out/copy' calls | grep 'fsync(.*/out>'
        test $(stat -c %a out/copy) = 640
        traced shardtide get $id -o - > out/stream
        grep 'fsync(.*/out/stream>' calls"#;
    shell(&cluster, script);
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
        if shardtide get $id -o third 3<> log; then exit 1; fi
        cmp log <(echo first; cat blob blob)
        shardtide get $id -o third 3> log; cmp log blob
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
