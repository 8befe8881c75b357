//! Usage is what the catalog has, after any edits, a first count that they race, and any replay.

use std::collections::BTreeMap;

use protocol::{
    catalog::ListHidden,
    usage::{Amount, State, Usage},
};
use rand::RngExt;

use super::{random::Editors, *};

ledger::on_both_databases!(
    the_counts_are_right_after_any_edits_and_after_catching_up,
    so_they_are_with_versions,
);

type Draw = fn(&mut Editors) -> Vec<Edit>;

async fn the_counts_are_right_after_any_edits_and_after_catching_up(db: &Scratch) {
    count_through(db, |editors| vec![editors.draw()]).await;
}

async fn so_they_are_with_versions(db: &Scratch) {
    count_through(db, Editors::draw_with_versions).await;
}

/// As the ledger has them, which must have finished counting.
async fn counts(db: &Scratch) -> BTreeMap<String, Usage> {
    let ledger = open(db).await;
    let page = ledger.reader().usage(None).await.unwrap();
    ledger.close().await;
    assert!(!page.is_counting);
    page.accounts.into_iter().map(|(account, usage)| (account.to_string(), usage)).collect()
}

/// By the listings that a client would add up. Each object has one byte.
async fn listed(rig: &Rig<'_>) -> Usage {
    let (mut usage, mut kept) = (Usage::default(), BTreeSet::new());
    for (key, version, _) in versions(rig).await {
        let is_newest = !kept.iter().any(|(other, _)| *other == key);
        kept.insert((key, version.id()));
        if version.object().is_some() {
            usage = usage
                .with(if is_newest { State::Current } else { State::Noncurrent }, Amount::one(1));
        }
    }
    let ledger = open(rig.db).await;
    let list = ListHidden { bucket: "reels".into(), prefix: String::new(), after: None, now: None };
    let newest = ledger.cache().commit_number();
    let page = ledger.reader().hidden(newest, Duration::ZERO, list).await;
    ledger.close().await;
    let hidden = page.unwrap().unwrap().versions.into_iter().map(|it| (it.key, it.version));
    let gone = BTreeSet::from_iter(hidden).difference(&kept).count() as i64;
    usage.with(State::Hidden, Amount { objects: gone, bytes: gone })
}

async fn count_through(db: &Scratch, draw: Draw) {
    let (rig, mut editors) = (Rig::start_upgraded(db).await, Editors::new());
    let mut edit = async |count_too: bool| {
        let count = editors.random.random_range(1..8);
        let mut edits = Vec::from_iter((0..count).flat_map(|_| draw(&mut editors)));
        if count_too {
            edits.insert(editors.random.random_range(..=edits.len()), Count(2));
        }
        // A transaction that only counts has no commit number, by which the rig would know its retry.
        edits.push(Grace(1 << 29));
        rig.edit(&edits).await;
        edits
    };
    for round in 0..6 {
        rig.edit(&[CountAgain]).await;
        let mut made = vec![];
        for _ in 0..6 {
            made.push(edit(true).await);
        }
        rig.edit(&[Count(usize::MAX >> 1)]).await;
        // The replay repeats those up to the backup.
        rig.vouch().await;
        for nth in 0..6 {
            if nth == round {
                db.back_up();
            }
            made.push(edit(false).await);
        }
        let live = counts(db).await;
        assert_eq!(live.get("reels").copied().unwrap_or_default(), listed(&rig).await, "{made:?}");

        db.restore();
        let (ledger, nodes) = (db.url(), rig.archive.addresses.clone());
        let config =
            Config { ledger, nodes, settings: settings(PAGE_SIZE), consent: Consent::default() };
        recovery::catch_up(&config, &SECRET.into(), &mut |_| {}).await.unwrap();
        assert_eq!(counts(db).await, live, "round {round} of {made:?}");

        rig.edit(&[CountAgain, Count(usize::MAX >> 1)]).await;
        assert_eq!(counts(db).await, live, "round {round} of {made:?}");
    }
}
