//! A token whose revocation the ledger has lost, in the requests that hear no node.

use protocol::to_coordinator::GetStatus;
use tokio::time::{Instant, timeout};

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_gateway_that_has_seen_a_revocation_keeps_it_and_a_new_one_asks_the_nodes() {
    let (token, grant) = (TokenHash::of("leaked"), Grant::new("leaked", Role::Admin));
    let make = async |client: &Client| {
        client.command(GrantToken::new(token, grant.clone())).await.unwrap()
    };
    let revoke = async |coordinators: &[String]| {
        let client = &Client::new(network(), coordinators, 1 << 28);
        client.refresh_view().await.unwrap();
        let revoke = client
            .command_by(RevokeToken("leaked".into()), |it| async move { client.revoke(&it).await });
        revoke.await.unwrap();
        client.refresh_view().await.unwrap()
    };
    go_back_on(&Scratch::sqlite(), make, revoke, async |coordinators, mut seen| {
        let [old, new] = [(); 2].map(|()| Client::new(network(), coordinators, 1 << 28));
        // As it is once the new history has passed the old one's numbers.
        seen.commit_number = CommitNumber(1);
        old.assume(seen);
        for gateway in [&old, &new] {
            assert!(gateway.refresh_view().await.unwrap().access.has(token));
        }
        assert!(old.authenticate(token, &grant, None).is_err());
        new.call(&GetStatus).await.expect("nothing has shown the ledger to have gone back");
        // A busy machine may outlast its second's wait for the nodes, and the check then goes on behind it.
        let asked = Instant::now();
        let first = new.grant_of("leaked").await;
        assert!(first.is_err() || asked.elapsed() >= Duration::from_secs(1), "{first:?}");
        let refusal = async {
            while new.grant_of("leaked").await.is_ok() && new.call(&GetStatus).await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            refused = timeout(Duration::from_secs(60), refusal) => refused.expect("it takes the token"),
            () = new.run() => unreachable!(),
        }
        assert_noticed(new.call(&GetStatus).await);
    })
    .await;
}
