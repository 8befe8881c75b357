//! How far back `undelete --since` may go.

use ledger::testing::Scratch;

use crate::{
    harness::{Cluster, SMALL, eventually, nodes},
    undelete::boto3,
};

#[test]
fn neither_a_longer_grace_nor_a_rebuild_puts_a_forgotten_date_back_within_reach() {
    for has_ledger in [true, false] {
        let db = Scratch::sqlite();
        let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
        let overwrite = "s3.create_bucket(Bucket='reels')
for body in ['master' * 1_000_000, 'rubbish']: s3.put_object(Bucket='reels', Key='cut', Body=body)";
        boto3(&cluster, overwrite);
        let stored =
            || Vec::from_iter(nodes(0..4).iter().map(|it| cluster.gauge(it, "stored_bytes", "")));
        eventually("the nodes report the master", || stored().iter().all(|&it| it > 500_000));
        cluster.run("retention --grace 0s").ok();
        eventually("they delete it", || stored().iter().all(|&it| it < 500_000));
        cluster.run("retention --grace 2h").ok();
        boto3(&cluster, "s3.put_object(Bucket='reels', Key='cut', Body='new')");
        cluster.run("undelete s3://reels --since 1h --yes").fails(1, "give at most --since");
        cluster.kill(&cluster.names());
        if !has_ledger {
            db.lose();
        }
        cluster.run("ledger rebuild --dir cluster").ok();
        cluster.run("undelete s3://reels --since 1h --yes").fails(1, "give at most --since");
    }
}
