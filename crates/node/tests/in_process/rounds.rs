//! The answer to an edit brings the rows that the nodes have yet to store.

use protocol::{
    catalog::{Bucket, CommitBlob, CreateBucket, Idempotent, Reference},
    edits::{FindEdit, GetUnsaved, Unsaved},
};
use tokio_util::sync::CancellationToken;

use crate::rig::{await_status, formed, save};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_answer_has_all_the_unsaved_rows_or_none() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (_, client) = formed(&dir, &stop).await;
    // The end of the first change is a row too.
    await_status(&client, |status| !status.changing).await;
    let id = save(&client, vec![7; 1000]).await;
    let secrets = protocol::keys::Unwrapper::new(&crate::rig::SECRET.into());
    let keys =
        protocol::keys::DataKeys::of(client.view().unwrap().fleet.data_keys.stored(), &secrets);
    let rows = |it: Unsaved| {
        it.page.map(|page| (page.after, page.through, page.plain_rows(&keys).unwrap().into_owned()))
    };
    // These stand for edits whose gateways have died, so nobody has their rows stored.
    for nth in 1..=40 {
        let reference = Reference::Hold(format!("editor-{nth}"));
        let hold = Idempotent::new(CommitBlob { id, source: None, reference });
        let committed = client.relay(&hold).await.unwrap().unsaved;
        let found = client.call(&FindEdit { key: hold.0 }).await.unwrap().unwrap().unsaved;
        let all = rows(client.call(&GetUnsaved {}).await.unwrap());
        assert_eq!(all.as_ref().unwrap().2.len(), nth);
        for brought in [committed, found] {
            assert_eq!(brought.map(rows), (nth <= 32).then(|| all.clone()), "{nth}");
        }
    }
    client.edit(CreateBucket(Bucket { name: "reels".into(), created: host::now() })).await.unwrap();
    save(&client, vec![8; 1000]).await;
    assert!(client.call(&GetUnsaved {}).await.unwrap().page.is_none());
}
