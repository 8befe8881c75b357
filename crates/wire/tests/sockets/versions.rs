//! Programs of two versions, whose messages differ.

use std::sync::{
    Arc,
    atomic::{AtomicU16, Ordering::Relaxed},
};

use bytes::Bytes;
use protocol::{Call, ClusterVersion, Purpose, RpcError, Secret, upgrade::VersionRange};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::net::TcpListener;
use wire::{Network, Peer, Router};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Echo<Item> {
    items: Vec<Item>,
    is_refused: bool,
}

impl<Item: Serialize + DeserializeOwned + Send + Sync + 'static> Call for Echo<Item> {
    const KIND: u16 = 1;
    const PURPOSE: Purpose = Purpose::Control;
    type Reply = Vec<Item>;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Old {
    number: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct New {
    number: u32,
    #[serde(default)]
    note: String,
}

fn range(oldest: u16, newest: u16) -> VersionRange {
    VersionRange { oldest: ClusterVersion(oldest), newest: ClusterVersion(newest) }
}

/// Each works with the version before it too.
fn program(version: u16) -> Network {
    Network::of_program(&Secret([1; 32]).into(), range(version - 1, version))
}

fn echo<Item>() -> Router
where
    Echo<Item>: Call<Reply = Vec<Item>>,
    Item: Send + 'static,
{
    let answer = |_, call: Echo<Item>, body| async move {
        if call.is_refused { Err(RpcError::invalid("no")) } else { Ok((call.items, vec![body])) }
    };
    Router::new(Arc::new(())).exchange(answer).build()
}

async fn serve(version: u16, router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move { program(version).serve(listener, router).await });
    address
}

#[tokio::test]
async fn programs_of_two_versions_exchange_all_that_both_know() {
    let old = Echo { items: vec![Old { number: 1 }, Old { number: 300 }], is_refused: false };
    let items = |note: &str| [1, 300].map(|number| New { number, note: note.into() }).to_vec();
    let (new, body) = (Echo { items: items("note"), is_refused: false }, Bytes::from("body"));
    for (server, kept) in
        [(serve(20, echo::<Old>()).await, ""), (serve(21, echo::<New>()).await, "note")]
    {
        let (from_old, from_new) = (program(20).peer(&server), program(21).peer(&server));
        let answer = from_old.exchange(&old, vec![body.clone()]).await;
        assert_eq!(answer, Ok((old.items.clone(), body.clone())));
        assert_eq!(
            from_new.exchange(&new, vec![body.clone()]).await,
            Ok((items(kept), body.clone()))
        );
        let refused = from_new.call(&Echo { is_refused: true, ..new.clone() }).await;
        assert_eq!(refused, Err(RpcError::invalid("no").into()));
    }
}

#[tokio::test]
async fn only_programs_that_know_the_clusters_version_are_served_even_on_an_open_connection() {
    static VERSION: AtomicU16 = AtomicU16::new(20);
    let router = echo::<Old>().at_versions(|| range(VERSION.load(Relaxed), VERSION.load(Relaxed)));
    let server = serve(21, router).await;
    let [older, same, newer] = [20, 21, 22].map(|it| program(it).peer(&server));
    let call = async |peer: &Peer| {
        peer.call(&Echo::<Old> { items: vec![], is_refused: false })
            .await
            .map_err(|it| it.to_string())
    };
    call(&older).await.unwrap();
    assert!(call(&newer).await.unwrap_err().contains("needs 21; first finish the upgrade"));

    VERSION.store(21, Relaxed);
    call(&older).await.unwrap_err();
    assert!(call(&older).await.unwrap_err().contains("knows only up to 20; upgrade it"));
    call(&same).await.unwrap();
    call(&program(22).peer(&server)).await.unwrap();
}
