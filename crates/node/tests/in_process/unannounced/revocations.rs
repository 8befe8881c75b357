//! A token whose revocation the ledger has lost, in the requests that hear no node.

use protocol::to_coordinator::{GetStatus, View};
use tokio::time::{Instant, timeout};

use super::*;

fn leaked() -> (TokenHash, Grant) {
    (TokenHash::of("leaked"), Grant::new("leaked", Role::Admin))
}

async fn make(client: &Client) {
    let (token, grant) = leaked();
    client.command(GrantToken::new(token, grant)).await.unwrap()
}

async fn revoke(coordinators: &[String]) -> View {
    let client = &Client::new(network(), coordinators, 1 << 28);
    client.refresh_view().await.unwrap();
    let revoke = client
        .command_by(RevokeToken("leaked".into()), |it| async move { client.revoke(&it).await });
    revoke.await.unwrap();
    client.refresh_view().await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_gateway_that_has_seen_a_revocation_keeps_it_and_a_new_one_asks_the_nodes() {
    let (token, grant) = leaked();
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

/// What a new gateway says before it lets the token give a command, with so many of four nodes stopped.
async fn check_of_a_command(stopped: usize) -> client::Result<()> {
    let mut checked = Ok(());
    go_back_with((4, stopped), &Scratch::sqlite(), make, revoke, async |coordinators, _| {
        let gateway = Client::new(network(), coordinators, 1 << 28);
        assert!(gateway.grant_of("leaked").await.unwrap().is_some());
        checked = gateway.check_ledger_for_command().await;
    })
    .await;
    checked
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn one_node_is_enough_to_stop_its_command() {
    assert_noticed(check_of_a_command(3).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn known_bug_a_revoked_token_gives_no_command_though_no_node_answers() {
    let checked = check_of_a_command(4).await;
    testkit::known_bug::expect_failure("recovery-8b", "is obeyed", || {
        assert!(checked.is_err(), "the token is obeyed")
    });
}
