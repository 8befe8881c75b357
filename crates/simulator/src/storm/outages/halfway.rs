//! Uploads whose first stripes lie in a volume that has since fallen beyond f.

use std::sync::Arc;

use client::Client;
use protocol::{
    Certificate, MultipartId, Stripe,
    catalog::{BeginMultipart, Multipart},
};
use tokio::time::sleep;

use super::{DAY, cut, fullest_node, judge, racks, set_rate};
use crate::{
    cluster::Cluster,
    report::Failure,
    world::{now, seconds},
};

const STRIPES: usize = 3;

/// From the beginning. The ledger has found those nodes dead before the second halves come.
const CUT_AT: f64 = 10.0;
const GO_ON_AT: f64 = 40.0;
/// It has yet to, though a detour takes only seconds.
const SOON_AT: f64 = CUT_AT + 1.0;
const BACK_AT: f64 = 70.0;

pub async fn run(cluster: &Cluster) -> Option<Failure> {
    // So no change mends the volume meanwhile.
    set_rate(cluster, (fullest_node(cluster) / DAY) as u64).await;
    let (began, len) = (now(), STRIPES * Stripe::capacity(cluster.scenario.code));
    let outage = async {
        sleep(seconds(CUT_AT)).await;
        let _cuts =
            cut(cluster, &[racks(cluster, 0..1), racks(cluster, 1..2).split_off(2)].concat());
        sleep(seconds(BACK_AT - CUT_AT)).await;
    };
    let whole = async |at| (cluster.ask(|it| in_one_request(it, len, at)).await, now() - began);
    let parts = async |at| (cluster.ask(|it| in_parts(it, len, at)).await, now() - began);
    let ((), (whole, whole_at), (soon, soon_at), (parts, parts_at), (soons_parts, soons_parts_at)) =
        tokio::join!(outage, whole(GO_ON_AT), whole(SOON_AT), parts(GO_ON_AT), parts(SOON_AT));
    let failures = Vec::from_iter([whole, soon, parts].into_iter().filter_map(Result::err));
    failures.iter().for_each(|why| println!("{why}"));
    // Those outlast a completion's wait, and may be refused.
    let first_parts_at = if soons_parts.is_ok() { parts_at.min(soons_parts_at) } else { parts_at };
    judge(&[
        ("uploads that failed", failures.len() as f64, 0.0),
        ("seconds that the second half of one request took", whole_at - GO_ON_AT, 15.0),
        ("and that of one which came at once", soon_at - SOON_AT, 15.0),
        (
            "seconds by which weak parts were confirmed too early",
            (BACK_AT - first_parts_at).max(0.0),
            0.0,
        ),
        ("seconds that the parts waited after the outage", parts_at - BACK_AT, 15.0),
    ])
}

async fn in_one_request(
    client: Arc<Client>,
    len: usize,
    go_on_at: f64,
) -> client::Result<Certificate> {
    let mut upload = client.upload().await?;
    upload.write(vec![1; len].into()).await?;
    sleep(seconds(go_on_at)).await;
    upload.write(vec![go_on_at as u8; len].into()).await?;
    let (certificate, _) = upload.stage(None).await?.hold("editor".into()).await?;
    let well = client.volumes_to_write()?;
    assert!(certificate.stripes.iter().all(|it| well.contains(&it.stripe.id.volume)));
    Ok(certificate)
}

async fn in_parts(client: Arc<Client>, len: usize, go_on_at: f64) -> client::Result<Certificate> {
    let (id, began) = (MultipartId([go_on_at as u8; 16]), client.date());
    let (name, attributes, algorithm, composite, began_in, by) = Default::default();
    let upload = Multipart { id, name, began, attributes, algorithm, composite, began_in, by };
    client.edit(BeginMultipart(upload)).await?;
    for (number, pause) in [(1, 0.0), (2, go_on_at)] {
        sleep(seconds(pause)).await;
        let mut part = client.upload_part(id, number, len as u64).await?;
        part.write(vec![go_on_at as u8 + number as u8; len].into()).await?;
        part.finish(None, None).await?;
    }
    let (_, parts, _) = client.parts(id).await?;
    let staged = client.assemble(id, &parts, client.identify(id, &parts).await?).await?;
    Ok(staged.hold("editor".into()).await?.0)
}
