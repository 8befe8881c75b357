//! A token whose revocation the ledger has lost, in the requests that hear no node.

use testkit::known_bug::expect_failure;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_gateway_that_has_seen_a_revocation_keeps_it() {
    let (token, grant) = (TokenHash::of("leaked"), Grant::new("leaked", Role::Admin));
    let make = async |client: &Client| {
        client.command(GrantToken::new(token, grant.clone())).await.unwrap()
    };
    let revoke = async |coordinators: &[String]| {
        let client = Client::new(network(), coordinators, 1 << 28);
        client.refresh_view().await.unwrap();
        client.command(RevokeToken("leaked".into())).await.unwrap();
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
        let is_refused = new.authenticate(token, &grant, None).is_err();
        expect_failure("recovery-8b", "a new one takes it", || {
            assert!(is_refused, "a new one takes it")
        });
    })
    .await;
}
