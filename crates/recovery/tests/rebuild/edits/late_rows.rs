//! An edit that was never confirmed is missed by one rebuild, and found by a later one.

use rand::{SeedableRng, rngs::StdRng};

use super::{
    two_ledgers::{catalog, draw},
    *,
};

impl Rig<'_> {
    /// With a backup that has the key `a`.
    async fn start_with_a_backup(db: &Scratch) -> Rig<'_> {
        let rig = Rig::start_upgraded(db).await;
        rig.confirm(&[Put("a", 0)]).await;
        rig.back_up().await;
        rig
    }

    pub(super) async fn rebuild_from_backup(&self) -> String {
        self.db.restore();
        let told = self.rebuild(Consent::default()).await.unwrap();
        self.follow().await;
        told
    }

    pub(super) fn store(&self, pages: Vec<RowPage>) {
        pages.into_iter().for_each(|page| self.archive.stores[3].add_edits(page).unwrap());
    }

    /// Every node is replaced by one that has only fetched the present ledger's record.
    pub(super) async fn replace_every_copy_of_the_record(&mut self) {
        let ledger = open(self.db).await;
        let (seen, view) = (ledger.cache().commit_number(), ledger.cache().view().clone());
        self.archive = Archive::start().await;
        self.archive.add(0..3, distinct).await;
        self.archive.set_commit_number(seen.0);
        let (notary, mut after) = (Notary::new(&SECRET), RowId::default());
        while let (.., rows) = ledger.reader().edits(seen, after).await.unwrap()
            && let Some(page) =
                RowPage::sign(&notary, CLUSTER, view.fleet.history.last_rebuild(), after, rows)
        {
            after = page.through;
            self.store(vec![page]);
        }
        ledger.close().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_only_the_lost_ledger_has_undoes_no_later_edit() {
    let db = Scratch::sqlite();
    let rig = Rig::start_with_a_backup(&db).await;
    rig.pages_of(&[Delete("a")], SECRET).await;
    db.execute("VACUUM INTO 'remains'");
    rig.rebuild_from_backup().await;
    rig.confirm(&[Tag("a", 1)]).await;
    let confirmed = catalog(&rig).await;

    db.execute(".restore remains");
    let told = rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(catalog(&rig).await, confirmed);
    assert!(told.contains("Skipping an edit of reels/a "), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_became_of_each_stands_in_every_later_rebuild_whichever_nodes_are_left() {
    for are_replaced in [false, true] {
        let db = Scratch::sqlite();
        let mut rig = Rig::start_with_a_backup(&db).await;
        let late = rig.pages_of(&[Delete("a"), Put("b", 1)], SECRET).await;
        rig.rebuild_from_backup().await;
        rig.confirm(&[Tag("a", 1)]).await;
        rig.store(late);
        rig.rebuild_from_backup().await;
        rig.assert_names(&[("a", Some(0)), ("b", None)]).await;
        rig.confirm(&[Put("c", 1)]).await;
        let confirmed = catalog(&rig).await;
        for _ in 0..2 {
            if are_replaced {
                rig.replace_every_copy_of_the_record().await;
            }
            rig.rebuild_from_backup().await;
            assert_eq!(catalog(&rig).await, confirmed, "replaced: {are_replaced}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_between_the_two_rebuilds_gets_what_the_second_found() {
    for db in [Scratch::sqlite(), Scratch::postgres()] {
        let rig = Rig::start_with_a_backup(&db).await;
        let late = rig.pages_of(&[Delete("a"), Put("b", 1)], SECRET).await;
        rig.rebuild_from_backup().await;
        rig.confirm(&[Tag("a", 1), Create("ada", "kept")]).await;
        rig.store(late);
        // Until the nodes vouch for its last rows, a rebuild from it looks before those.
        db.back_up();
        rig.rebuild_from_backup().await;
        rig.confirm(&[Tag("b", 1)]).await;
        let confirmed = catalog(&rig).await;

        db.restore();
        rig.back_up().await;
        rig.rebuild_from_backup().await;
        assert_eq!(catalog(&rig).await, confirmed);
        db.restore();
        while rebuild(&db, &rig.archive.addresses, 1).await.is_err() {}
        assert_eq!(catalog(&rig).await, confirmed, "an interrupted rebuild");
    }
}

/// With `SHARDTIDE_TEST_SEEDS=N` it takes the seeds just below N.
#[tokio::test(flavor = "multi_thread")]
async fn after_any_such_edits_a_later_rebuild_gives_what_was_served() {
    let seeds = std::env::var("SHARDTIDE_TEST_SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in seeds - 12..seeds {
        let (db, mut random) = (Scratch::sqlite(), StdRng::seed_from_u64(seed));
        let mut rig = Rig::start_with_a_backup(&db).await;
        let [late, between, after] =
            [6, 4, 4].map(|count| Vec::from_iter((0..count).flat_map(|_| draw(&mut random))));
        let pages = rig.pages_of(&late, SECRET).await;
        rig.rebuild_from_backup().await;
        rig.confirm(&[&between[..], &[Hold(2, "cy")]].concat()).await;
        rig.store(pages);
        let is_backup_between = seed % 2 == 1;
        if is_backup_between {
            db.back_up();
        }
        rig.rebuild_from_backup().await;
        rig.confirm(&after).await;
        let served = catalog(&rig).await;
        rig.replace_every_copy_of_the_record().await;
        if is_backup_between {
            db.restore();
            rig.back_up().await;
        }
        rig.rebuild_from_backup().await;
        let edits = format!("late: {late:?}\nbetween: {between:?}\nafter: {after:?}");
        assert_eq!(catalog(&rig).await, served, "seed {seed}\n{edits}");
    }
}
