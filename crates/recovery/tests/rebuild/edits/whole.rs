//! After any edits and any rebuild, every table and the fleet are as they were. This lists what may differ,
//! so state that an edit keeps out of the record shows without anybody having thought of it.

use std::{collections::BTreeMap, process::Command};

use protocol::{
    ClusterVersion,
    catalog::{Requester, Restoration},
};
use rand::RngExt;

use super::{random::Editors, two_ledgers::catalog, *};

const KEYS: [&str; 2] = ["a", "b"];
const TRANSACTIONS: usize = 8;

/// The list is read as the test runs, since this crate takes minutes to build.
fn may_differ(holds_all: bool) -> Vec<String> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rebuild/may_differ.txt");
    let text = std::fs::read_to_string(path).unwrap();
    let lines = text.lines().take_while(|it| holds_all || *it != "[if every blob is held]");
    lines
        .filter(|it| !it.starts_with('#'))
        .flat_map(str::split_whitespace)
        .map(String::from)
        .collect()
}

#[derive(Clone, Copy, Debug)]
enum Call {
    Edit(Edit),
    /// The calls that follow in its transaction are this token's.
    As(&'static str),
    PutAgain(&'static str),
    DeleteAndUndelete(&'static str),
    /// All that is past its grace.
    Forget,
    /// A node, and for how many hours.
    Maintain(usize, u64),
}

async fn make(txn: &mut Txn, call: Call) -> ledger::Result<()> {
    match call {
        Call::Edit(edit) => apply(txn, edit).await?,
        Call::As(token) => {
            txn.act_for(Requester { token: Some(TokenHash::of(token)), ..Requester::default() })
        }
        Call::PutAgain(key) => {
            let now = txn.changes();
            txn.count_as_sent_in(&name(key), now).await?
        }
        Call::DeleteAndUndelete(key) => {
            let Some((object, _)) = txn.object(&name(key)).await? else { return Ok(()) };
            txn.delete_object(&name(key)).await?;
            let (version, replaces, key_state, undoing) = (object.version(), None, None, None);
            let wanted = Restoration { key: key.into(), version, replaces, key_state, undoing };
            let bucket = txn.undelete_bucket("reels").await?;
            txn.undelete(&bucket, wanted).await?
        }
        Call::Forget => {
            txn.forget_hidden(0).await?;
            txn.forget_dropped_holds().await?;
        }
        Call::Maintain(node, hours) => {
            let (time, now) = (Duration::from_secs(hours * 3600), txn.now());
            let member = &mut txn.fleet_mut().members[node];
            member.maintenance_until = (hours > 0).then_some(now + time);
            let names = vec![member.profile.name.clone()];
            txn.record_maintenance(names, time).await?
        }
    }
    Ok(())
}

impl Rig<'_> {
    /// One transaction, whose rows a node gets.
    async fn call(&self, calls: &[Call]) {
        let calls = calls.to_vec();
        self.ask(move |txn| {
            Box::pin(async move {
                for call in calls {
                    make(txn, call).await?;
                }
                txn.act_for(Requester::default());
                Ok(())
            })
        })
        .await;
        self.edit(&[]).await;
    }
}

fn draw(editors: &mut Editors, edits: fn(&mut Editors) -> Vec<Edit>) -> Vec<Call> {
    let random = &mut editors.random;
    let (key, blob) = (KEYS[random.random_range(..2usize)], random.random_range(0..3));
    vec![match random.random_range(0..16) {
        0 | 1 => Call::PutAgain(key),
        2 => Call::DeleteAndUndelete(key),
        3 => Call::Forget,
        4 => Call::Maintain(random.random_range(..3usize), random.random_range(0..3)),
        5 => Call::As(["di's", "ed's"][random.random_range(..2usize)]),
        6 => Call::Edit(ReleaseAll(blob)),
        // A week stays the grace, so that some of it passes.
        _ => {
            return edits(editors)
                .into_iter()
                .filter(|it| !matches!(it, Grace(_)))
                .map(Call::Edit)
                .collect();
        }
    }]
}

fn select(db: &Scratch, sql: &str) -> Vec<String> {
    let Scratch::Sqlite(dir) = db else { unreachable!("it reads SQLite's schema") };
    let mut sqlite = Command::new("sqlite3");
    let ran = sqlite.current_dir(dir).args(["ledger.db", ".timeout 60000", sql]).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    String::from_utf8(ran.stdout).unwrap().lines().map(String::from).collect()
}

/// A line for each row.
fn tables(db: &Scratch, may_differ: &[&str]) -> BTreeSet<String> {
    let schema = "SELECT t.name || '.' || c.name FROM sqlite_schema t, pragma_table_info(t.name) c
                  WHERE t.type = 'table'";
    let mut columns = BTreeMap::<String, String>::new();
    for both in select(db, schema).iter().filter(|it| !may_differ.contains(&it.as_str())) {
        let (table, column) = both.split_once('.').unwrap();
        *columns.entry(table.into()).or_default() +=
            &format!(" || ' {column}=' || quote({column})");
    }
    let selects = columns.iter().filter(|(table, _)| !may_differ.contains(&table.as_str()));
    let selects = selects.map(|(table, columns)| match table.as_str() {
        "documents" => "SELECT 'documents/' || name || ' ' || quote(body) FROM documents;".into(),
        // An account that has had something keeps its row.
        "usage" => format!(
            "SELECT 'usage'{columns} FROM usage WHERE current_objects + noncurrent_objects + hidden_objects;"
        ),
        _ => format!("SELECT '{table}'{columns} FROM {table};"),
    });
    let rows = select(db, &String::from_iter(selects)).into_iter();
    rows.filter(|row| !row.split(' ').any(|word| may_differ.contains(&word))).collect()
}

async fn everything(rig: &Rig<'_>, holds_all: bool) -> BTreeSet<String> {
    let may_differ = may_differ(holds_all);
    let fleet = rig.ask(|txn| async move { Ok(txn.fleet().clone()) }.boxed()).await;
    let mut all = tables(rig.db, &Vec::from_iter(may_differ.iter().map(String::as_str)));
    all.extend(fleet.members.iter().map(|it| {
        format!(
            "{} leaves: {}, is in maintenance: {}",
            it.profile.name,
            it.leaving,
            it.is_in_maintenance()
        )
    }));
    all.extend(catalog(rig).await.into_iter().map(|it| format!("{it:?}")));
    all.extend(versions(rig).await.into_iter().map(|(key, it, _)| format!("{key} {it:?}")));
    all.insert(format!("{:?}", fleet.settings));
    all
}

/// Gives all that the rebuilds have left, and how that differed.
async fn rebuild_everything(
    version: ClusterVersion,
    edits: fn(&mut Editors) -> Vec<Edit>,
) -> (String, String) {
    let (db, mut editors, mut seen) = (&Scratch::sqlite(), Editors::new(), String::new());
    let rig = Rig::start(db).await;
    let mut differences = String::new();
    rig.set_version(version).await;
    rig.edit(&[Create("di", "di's"), Create("ed", "ed's"), Count(usize::MAX >> 1)]).await;
    for round in 0..9 {
        // The replay repeats the rows from `vouched` up to the backup, which may have them all.
        let backed_up = editors.random.random_range(..=TRANSACTIONS);
        let (vouched, mut made) = (editors.random.random_range(..=backed_up / 2), vec![]);
        for nth in 0..=TRANSACTIONS {
            if nth == vouched {
                rig.vouch().await;
            }
            if nth == backed_up {
                db.back_up();
            }
            rig.pass_days(editors.random.random_range(0..4));
            let count = editors.random.random_range(1..8);
            made.push(Vec::from_iter((0..count).flat_map(|_| draw(&mut editors, edits))));
            rig.call(&made[nth]).await;
        }
        // The rig's record doesn't reach back to its blobs, so with no backup they are all held.
        let holds_all = round % 3 == 2;
        let before = everything(&rig, holds_all).await;
        if holds_all {
            db.lose()
        } else {
            db.restore()
        }
        match round % 3 {
            0 => assert!(rig.catch_up_or_scan().await),
            _ => _ = rig.rebuild(Consent::default()).await.unwrap(),
        }
        let after = everything(&rig, holds_all).await;
        if before != after {
            let (lost, gained) = (&before - &after, &after - &before);
            println!("round {round}, at {vouched} and {backed_up} of {made:?}");
            differences.extend(lost.iter().map(|it| format!("lost {it}\n")));
            differences.extend(gained.iter().map(|it| format!("gained {it}\n")));
        }
        seen.extend(after);
    }
    (seen, differences)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rebuild_leaves_every_table_as_it_was() {
    let (seen, differences) =
        rebuild_everything(ClusterVersion::newest(), |it| vec![it.draw()]).await;
    assert!(differences.is_empty(), "{differences}");
    for kind in ["takedowns blob", "hold_charges blob", "maintenance: true"] {
        assert!(seen.contains(kind), "no rebuild had {kind}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_does_with_versions() {
    let (seen, differences) =
        rebuild_everything(ClusterVersion::newest(), Editors::draw_with_versions).await;
    assert!(differences.is_empty(), "{differences}");
    assert!(seen.contains("kept_versions path") && seen.contains("renewed: Some"));
}

/// Version 13 records no renewal, no end of a grace and no maintenance.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_comparison_finds_what_an_older_record_lacks() {
    let (_, differences) =
        rebuild_everything(ClusterVersion::V13, Editors::draw_with_versions).await;
    for kind in ["renewed: Some", "gained versions", "maintenance: true"] {
        assert!(differences.contains(kind), "{kind} is not among {differences}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dropping_the_holds_of_a_named_blob_is_no_takedown_once_the_name_has_gone() {
    let db = &Scratch::sqlite();
    let rig = Rig::start_upgraded(db).await;
    rig.edit(&[Put("a", 0), Hold(0, "ada")]).await;
    rig.vouch().await;
    rig.edit(&[ReleaseAll(0), ReleaseAll(1)]).await;
    rig.edit(&[Delete("a")]).await;
    db.back_up();
    for holds_all in [false, true] {
        if holds_all {
            db.lose()
        } else {
            db.restore()
        }
        rig.rebuild(Consent::default()).await.unwrap();
        for (blob, is_taken_down) in [(0, false), (1, true)] {
            let ledger = open(db).await;
            let found = ledger.reader().found_blob(blob_id(blob)).await.unwrap().unwrap();
            ledger.close().await;
            assert_eq!(found.is_taken_down, is_taken_down, "{blob}, {holds_all}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_put_that_keeps_its_object_begins_its_days_anew() {
    use protocol::catalog::{Clocks, DAY};
    let db = &Scratch::sqlite();
    let rig = Rig::start_upgraded(db).await;
    // The second has become current again.
    rig.edit(&[
        Turn(Versioning::Enabled),
        Put("a", 0),
        Put("b", 0),
        Put("b", 1),
        RemoveNewest("b"),
    ])
    .await;
    rig.edit(&[Put("once", 0)]).await;
    rig.pass_days(30);
    rig.back_up().await;
    rig.call(&KEYS.map(Call::PutAgain)).await;
    for _ in 0..2 {
        for key in ["a", "b", "once"] {
            let (value, now) = rig
                .ask(move |txn| {
                    async move { Ok((txn.object(&name(key)).await?.unwrap(), txn.now())) }.boxed()
                })
                .await;
            let rule = Rule { is_enabled: true, current_days: Some(30), ..Rule::default() };
            let is_due =
                |days| rule.expires(key, &value, Clocks { date: day(0), ledger: now + days * DAY });
            assert_eq!([1, 31].map(is_due), [key == "once", true], "{key}");
        }
        db.restore();
        assert!(rig.catch_up_or_scan().await);
    }
}
