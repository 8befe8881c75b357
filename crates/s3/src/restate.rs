//! Sound version 4 signatures that `s3s` would refuse. It takes the date only from `x-amz-date` and
//! only in ISO 8601, the region only in lower case, and any white space in a header for a blank. And it
//! misses the [headers](crate::hop_headers) that a proxy has consumed.
//!
//! Such a signature is verified here, and replaced by the one that `s3s` expects of the same
//! request. So `s3s` still checks its age and its body. Signed chunks go on from the signature as it
//! was sent, and are refused if it has been replaced.

use std::{borrow::Cow, collections::BTreeSet};

use axum::http::{header::AUTHORIZATION, request::Parts};
use hmac::{Hmac, KeyInit, Mac};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use s3s::{auth::S3Auth, region::Region, s3_error};
use sha2::{Digest, Sha256};

use crate::{
    REGION,
    access::Keys,
    dates,
    head::set_query,
    hop_headers::Guess,
    signing::Fields,
    terms::{Result, header, parameters, set},
};

const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

/// Signers shorten each run of blanks in a header to one, but differ in what a blank is.
type IsBlank = fn(char) -> bool;

/// As in AWS's SDKs for Go, for Java, and for Python.
const BLANKS: [IsBlank; 3] = [|it| it == ' ', |it| it.is_ascii_whitespace(), char::is_whitespace];

/// What a signature covers, besides the request's head.
struct Terms<'a> {
    date: &'a str,
    region: &'a str,
    service: &'a str,
    signed: &'a BTreeSet<&'a str>,
    path: &'a str,
    is_blank: IsBlank,
    guess: &'a Guess,
}

/// Leaves alone any signature that `s3s` can judge, and any that is malformed.
pub async fn restate(head: &mut Parts, has_body: bool, fields: &Fields, keys: &Keys) -> Result<()> {
    let [key, day, sent_region, service, "aws4_request"] =
        Vec::from_iter(fields.credential.split('/'))[..]
    else {
        return Ok(());
    };
    let is_link = !head.headers.contains_key(AUTHORIZATION);
    let date = match is_link {
        true => parameters(&head.uri).find(|(it, _)| it == "X-Amz-Date").map(|(_, it)| it.into()),
        false => dates::signed_at(&head.headers).and_then(dates::in_signature),
    };
    let Some(date): Option<String> = date else { return Ok(()) };
    let mut signed = BTreeSet::from_iter(fields.signed_headers.split(';'));
    let has_odd_space = |name: &&str| {
        let is_odd = |it: char| it.is_whitespace() && it != ' ';
        header(&head.headers, *name).is_some_and(|value| value.contains(is_odd))
    };
    let region = if Region::new(sent_region.into()).is_ok() { sent_region } else { REGION };
    let guesses = Guess::all(&head.headers, &signed, has_body);
    if region == sent_region
        && guesses.len() == 1
        && (is_link || header(&head.headers, "x-amz-date") == Some(&date))
        && !signed.iter().any(has_odd_space)
    {
        return Ok(());
    }

    let secret = keys.get_secret_key(key).await?;
    let raw_path = head.uri.path().to_owned();
    let path = percent_encode(&Cow::from(percent_decode_str(&raw_path)), IN_PATH).to_string();
    let sent = hex::decode(&fields.signature).unwrap_or_default();
    let readings = [&path, &raw_path].map(|path| BLANKS.map(|it| (path, it)));
    let (&(path, _), guess) = (readings.iter().flatten())
        .flat_map(|reading| guesses.iter().map(move |guess| (reading, guess)))
        .find(|&(&(path, is_blank), guess)| {
            let terms = Terms {
                date: &date,
                region: sent_region,
                service,
                signed: &signed,
                path,
                is_blank,
                guess,
            };
            terms.sign(head, secret.expose()).verify_slice(&sent).is_ok()
        })
        .ok_or(s3_error!(SignatureDoesNotMatch))?;

    guess.put_back(&mut head.headers);
    let credential = format!("{key}/{day}/{region}/{service}/aws4_request");
    if is_link {
        set_parameter(head, "X-Amz-Credential", &credential);
    } else {
        set(&mut head.headers, "x-amz-date", &date);
        signed.insert("x-amz-date");
    }
    let terms = Terms {
        date: &date,
        region,
        service,
        signed: &signed,
        path,
        is_blank: char::is_whitespace,
        guess,
    };
    let signature = hex::encode(terms.sign(head, secret.expose()).finalize().into_bytes());
    if is_link {
        set_parameter(head, "X-Amz-Signature", &signature);
    } else {
        let list = Vec::from_iter(signed).join(";");
        let fields = format!("Credential={credential},SignedHeaders={list},Signature={signature}");
        set(&mut head.headers, "authorization", &format!("AWS4-HMAC-SHA256 {fields}"));
    }
    Ok(())
}

impl Terms<'_> {
    fn sign(&self, head: &Parts, secret: &str) -> Hmac<Sha256> {
        let day = self.date.get(..8).unwrap_or_default();
        let scope = [day, self.region, self.service, "aws4_request"];
        let request = hex::encode(Sha256::digest(self.canonical_request(head)));
        sign(
            secret,
            &scope,
            &["AWS4-HMAC-SHA256", self.date, &scope.join("/"), &request].join("\n"),
        )
    }

    fn canonical_request(&self, Parts { method, uri, headers, .. }: &Parts) -> String {
        let query = parameters(uri).filter(|(name, _)| name != "X-Amz-Signature");
        let query = BTreeSet::from_iter(query.map(|(name, it)| (escape(&name), escape(&it))));
        let query = Vec::from_iter(query.iter().map(|(name, it)| format!("{name}={it}"))).join("&");
        let present = self
            .signed
            .iter()
            .filter_map(|&name| Some((name, self.guess.value_of(name).or(header(headers, name))?)));
        let (names, lines): (Vec<_>, String) = present
            .map(|(name, value)| {
                let words = value.split(self.is_blank).filter(|word| !word.is_empty());
                (name, format!("{name}:{}\n", Vec::from_iter(words).join(" ")))
            })
            .unzip();
        let payload = match headers.contains_key(AUTHORIZATION) {
            true => header(headers, "x-amz-content-sha256").unwrap_or_default(),
            false => "UNSIGNED-PAYLOAD",
        };
        [method.as_str(), self.path, &query, &lines, &names.join(";"), payload].join("\n")
    }
}

/// A version 4 signature of any text.
pub fn sign(secret: &str, scope: &[&str], text: &str) -> Hmac<Sha256> {
    let hmac = |key: &[u8], text: &str| {
        Hmac::<Sha256>::new_from_slice(key).expect("any length will do").chain_update(text)
    };
    let key = scope.iter().fold(format!("AWS4{secret}").into_bytes(), |key, part| {
        hmac(&key, part).finalize().into_bytes().to_vec()
    });
    hmac(&key, text)
}

pub fn escape(text: &str) -> String {
    percent_encode(text.as_bytes(), IN_QUERY).to_string()
}

fn set_parameter(Parts { uri, .. }: &mut Parts, name: &str, value: &str) {
    let is_other = |pair: &&str| form_urlencoded::parse(pair.as_bytes()).all(|(it, _)| it != name);
    let pair = format!("{name}={}", escape(value));
    let others = uri.query().unwrap_or_default().split('&').filter(is_other);
    let query = Vec::from_iter(others.chain([&*pair])).join("&");
    set_query(uri, &query);
}
