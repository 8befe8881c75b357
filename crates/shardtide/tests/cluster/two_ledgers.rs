//! A ledger that lacks confirmed edits undoes none of them.

use std::{fs, process::Command, time::SystemTime};

use ledger::{Ledger, Remains, Txn};
use protocol::catalog::{Bucket, Name, Retention};

use crate::harness::*;

fn copy_the_ledger(cluster: &Cluster) {
    cluster.local("down").ok();
    Ran::of(
        Command::new("cp").arg("-a").args(["cluster/ledger", "copy"].map(|it| cluster.path(it))),
    )
    .ok();
    cluster.local("up --detach").ok();
}

fn stop_and_take_the_copy(cluster: &Cluster) {
    cluster.local("down").ok();
    fs::remove_dir_all(cluster.path("cluster/ledger")).unwrap();
    fs::rename(cluster.path("copy"), cluster.path("cluster/ledger")).unwrap();
}

const BEFORE_THE_FORK: &str = "
    echo draft > draft; echo master > master
    aws s3 mb s3://plain; aws s3 mb s3://empty
    aws s3api create-bucket --bucket locked --object-lock-enabled-for-bucket
    for key in plain/put plain/tagged plain/deleted locked/put; do aws s3 cp draft s3://$key; done";

const CONFIRMED: &str = "
    aws s3 mb s3://new
    aws s3api put-bucket-tagging --bucket new --tagging 'TagSet=[{Key=owner,Value=news}]'
    aws s3api put-object-tagging --bucket plain --key tagged --tagging 'TagSet=[{Key=cut,Value=1}]'
    aws s3api put-bucket-versioning --bucket empty --versioning-configuration Status=Enabled
    aws s3 rm s3://plain/deleted
    for key in locked/put plain/put; do aws s3 cp master s3://$key; done";

const CATALOG: &str = "
    aws s3 ls
    aws s3api get-bucket-tagging --bucket new
    aws s3api get-object-tagging --bucket plain --key tagged
    for bucket in plain locked; do aws s3api list-object-versions --bucket $bucket; done";

/// What a coordinator commits on waking, of the calls that it had in hand when it froze.
async fn commit_stale_edits(txn: &mut Txn) -> ledger::Result<()> {
    let name = |bucket: &str, key: &str| Name { bucket: bucket.into(), key: key.into() };
    for name in [name("plain", "put"), name("plain", "deleted"), name("locked", "put")] {
        let (draft, attributes) = txn.object(&name).await?.unwrap();
        let draft = txn.next_version(&name, draft).await?;
        txn.put_object(&name, &draft, &attributes).await?;
    }
    txn.delete_object(&name("plain", "tagged")).await?;
    txn.delete_bucket("empty").await?;
    txn.create_bucket(&Bucket { name: "new".into(), created: SystemTime::now() }).await?;
    txn.set_retention(Retention { grace_seconds: 3600, abandon_seconds: 3600 }).await
}

#[test]
fn a_rebuild_lets_no_edit_of_a_stale_copy_displace_a_confirmed_one() {
    // Or it may stop while a duplicate is half deleted, and the scan would ask about that fragment.
    let cluster = Cluster::up(&format!("{SMALL} --delete-after 1h"));
    let catalog = || (shell(&cluster, CATALOG), cluster.operate("retention").ok());
    shell(&cluster, BEFORE_THE_FORK);
    copy_the_ledger(&cluster);
    cluster.operate("retention --grace 90d").ok();
    shell(&cluster, CONFIRMED);
    let confirmed = catalog();

    stop_and_take_the_copy(&cluster);
    let url = format!("sqlite://{}", cluster.path("cluster/ledger/ledger.db").display());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let fleet = Remains::open(&url).await.unwrap().fleet.unwrap();
        let ledger = Ledger::open(&url, fleet).await.unwrap();
        ledger.transact(vec![], |txn| Box::pin(commit_stale_edits(txn))).await.unwrap();
        ledger.close().await;
    });
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!(catalog(), confirmed);
}

#[test]
fn a_restored_ledger_takes_no_change_of_the_least_grace() {
    let cluster = Cluster::up(SMALL);
    copy_the_ledger(&cluster);
    cluster.operate("retention --grace 90d --abandon-after 60d").ok();
    let (confirmed, coordinator) =
        (cluster.operate("retention").json::<Retention>(), cluster.coordinator());

    stop_and_take_the_copy(&cluster);
    cluster.start(&["coordinator-0".into()]);
    let secret = format!("--secret-file cluster/secret --coordinators {coordinator}");
    cluster.run(&format!("settings least-grace 14d {secret}")).fails(1, "too few nodes can vouch");
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!(cluster.operate("retention").json::<Retention>(), confirmed);
}
