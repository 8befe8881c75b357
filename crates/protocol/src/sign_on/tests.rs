use super::*;
use crate::{
    Right, Secret, Secrets,
    edits::Outcome,
    rights::{EditToken, SetGroup, TokenChange},
};

const LAST: EventCursor = EventCursor([1; 20]);
const SECRET: Secret = Secret([1; 32]);

fn settings(url: &str) -> SetIssuer {
    let [url, client_id, groups_claim, name_claim] =
        [url, "us", "groups", "email"].map(String::from);
    let (scopes, session_seconds, authorities) = (vec![], 60, None);
    let settings = IssuerSettings {
        url,
        client_id,
        groups_claim,
        name_claim,
        scopes,
        session_seconds,
        authorities,
    };
    SetIssuer { settings: Some(settings) }
}

fn studio() -> Access {
    let mut access = Access::default();
    access.set_issuer(settings("https://issuer")).unwrap();
    for name in ["one", "two"] {
        let permits = Some(vec![format!("write:{name}").parse().unwrap()]);
        access.set_group(&SetGroup { name: name.into(), permits }, LAST).unwrap();
    }
    access
}

/// Gives a session's token, as a gateway would.
fn sign_in(access: &mut Access, group: &str, at: u64) -> Option<String> {
    let (issuer, groups) = (access.issuer()?.revision, [group.into(), "other".into()].into());
    let proof =
        SignIn { issuer, subject: "17".into(), name: "ada".into(), groups, proved_at: Date(at) };
    let person = access.person_of(&proof).unwrap();
    if access.is_news(person, &proof) {
        access.sign_in(proof, LAST).unwrap();
    }
    Some(access.session(person, Date(1000 + at))?.token(&SECRET))
}

/// `None` if the token is refused.
fn writable(access: &Access, token: &str) -> Option<Vec<&'static str>> {
    let (_, grant) = access.check_session(token, &SECRET.into())?;
    Some(["one", "two"].into_iter().filter(|it| grant.covers(Right::Write, it, "")).collect())
}

fn let_in(access: &mut Access) {
    let change = TokenChange { let_in: true, ..Default::default() };
    access.edit_token(&EditToken { name: "ada".into(), change, now: Date(0) }, LAST).unwrap();
}

#[test]
fn every_session_has_the_groups_of_the_newest_proof_and_none_is_stored() {
    let mut access = studio();
    assert_eq!(sign_in(&mut access, "none of ours", 1), None);
    let first = sign_in(&mut access, "one", 1).unwrap();
    let before = access.clone();
    assert!(sign_in(&mut access, "one", 2).unwrap() != first && access == before);
    sign_in(&mut access, "two", 4);
    let replayed = sign_in(&mut access, "one", 3).unwrap();
    for token in [first, replayed] {
        assert_eq!(writable(&access, &token), Some(vec!["two"]));
    }
}

#[test]
fn no_digit_of_a_session_can_be_changed_and_each_takes_its_secret() {
    let mut access = studio();
    let token = sign_in(&mut access, "one", 1).unwrap();
    for (at, digit) in token.char_indices() {
        let mut forged = token.clone();
        forged.replace_range(at..=at, if digit == '0' { "1" } else { "0" });
        assert_eq!(writable(&access, &forged), None, "{forged}");
    }
    assert!(access.check_session(&token, &Secret([2; 32]).into()).is_none());

    let (person, grant) = access.check_session(&token, &SECRET.into()).unwrap();
    let (key, secrets) = (access.key_of(person, &grant, &SECRET).unwrap(), Secrets::from(SECRET));
    assert_eq!(access.check_key(&key.access_key, &secrets).unwrap().2.expires, Some(Date(1001)));
    let endless = crate::AccessKey::of(person, &SECRET).access_key;
    let later = format!("{}F{}", &key.access_key[..20], &key.access_key[21..]);
    assert!([endless, later].iter().all(|it| access.check_key(it, &secrets).is_none()));
}

#[test]
fn who_is_shut_out_stays_so_until_let_in_and_then_has_no_earlier_session() {
    let mut access = studio();
    let (token, cut_off) = (sign_in(&mut access, "one", 1).unwrap(), access.clone());
    access.revoke("ada").unwrap();
    assert_eq!(writable(&cut_off.after(&access.revocations()).unwrap(), &token), None);
    assert_eq!(sign_in(&mut access, "two", 2), None);
    let_in(&mut access);
    let again = sign_in(&mut access, "two", 3).unwrap();
    assert_eq!([token, again].map(|it| writable(&access, &it)), [None, Some(vec!["two"])]);
}

#[test]
fn neither_another_ledgers_sign_in_nor_a_gap_lets_in_who_is_shut_out() {
    let mut backup = studio();
    sign_in(&mut backup, "one", 1);
    let (mut banning, mut other) = (backup.clone(), backup.clone());
    banning.revoke("ada").unwrap();
    let token = sign_in(&mut other, "two", 2).unwrap();
    for outcome in other.changes_since(&backup) {
        match outcome {
            Outcome::Revoked { token } => banning.replay_revocation(token),
            Outcome::Granted { token, grant } => banning.replay_grant(token, grant),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(writable(&banning, &token), None);
    banning.keep_only(&BTreeSet::new());
    banning.set_issuer(settings("https://issuer")).unwrap();
    assert_eq!(sign_in(&mut banning, "two", 3), None);
}

#[test]
fn another_issuers_subject_is_another_person_and_turning_it_off_ends_every_session() {
    let mut access = studio();
    let token = sign_in(&mut access, "one", 1).unwrap();
    access.set_issuer(settings("https://issuer")).unwrap();
    assert!(writable(&access, &token).is_some());
    access.set_issuer(SetIssuer { settings: None }).unwrap();
    access.set_issuer(settings("https://issuer")).unwrap();
    assert_eq!(writable(&access, &token), None);

    let other = TokenHash::of_person("https://other", "17");
    assert!(!access.has(other) && access.names_for(other, "ada")[0].starts_with("ada#"));
    for odd in ["(rebuilt)", "a\nb"] {
        assert!(access.names_for(other, odd)[0].starts_with("person#"));
    }
}
