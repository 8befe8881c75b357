//! A form's policy, which is all that is signed of it, and says what its fields may be.

use std::{error::Error, ops::RangeInclusive, time::SystemTime};

use base64::{Engine, prelude::BASE64_STANDARD};
use hmac::Mac;
use protocol::catalog::Multipart;
use s3s::{
    auth::S3Auth,
    post_policy::{PostPolicy, PostPolicyCondition as Condition},
    s3_error,
};
use serde_json::Value;
use time::OffsetDateTime;

use super::fields::Fields;
use crate::{
    access::Keys,
    restate, signing,
    terms::{Result, fail},
};

/// The fields that need no condition.
const EXEMPT: [&str; 2] = ["policy", "x-amz-signature"];

/// Gives the access key that has signed the policy.
pub async fn verify_signature(fields: &Fields, keys: &Keys) -> Result<String> {
    let policy = fields.get("policy").ok_or(s3_error!(AccessDenied, "sign the form"))?;
    if fields.get("awsaccesskeyid").is_some() {
        return Err(signing::refuse_version_2().into());
    }
    let sent = fields.require("x-amz-signature")?;
    telemetry::RequestContext::note_link(sent);
    let sent = hex::decode(sent).unwrap_or_default();
    let credential = Vec::from_iter(fields.require("x-amz-credential")?.split('/'));
    let ("AWS4-HMAC-SHA256", &[key, _, _, "s3", "aws4_request"]) =
        (fields.require("x-amz-algorithm")?, &credential[..])
    else {
        fail!(InvalidArgument, "sign the form with AWS4-HMAC-SHA256, for the service s3");
    };
    let secret = keys.get_secret_key(key).await?;
    let verdict = restate::sign(secret.expose(), &credential[1..], policy).verify_slice(&sent);
    verdict.map_err(|_| s3_error!(SignatureDoesNotMatch, "the policy is not what was signed"))?;
    Ok(key.into())
}

/// Unlike `s3s`, S3 takes base 64 in lines, and a size that is text or has a decimal point.
fn parse(encoded: &str) -> std::result::Result<PostPolicy, Box<dyn Error>> {
    let json = BASE64_STANDARD.decode(String::from_iter(encoded.split_ascii_whitespace()))?;
    let mut policy: Value = serde_json::from_slice(&json)?;
    let conditions = policy.get_mut("conditions").and_then(Value::as_array_mut);
    for condition in conditions.into_iter().flatten().filter_map(Value::as_array_mut) {
        if let [Value::String(operator), sizes @ ..] = &mut condition[..]
            && operator.eq_ignore_ascii_case("content-length-range")
        {
            for size in sizes {
                *size = whole_number(size).ok_or("a size must be a whole number of bytes")?.into();
            }
        }
    }
    Ok(PostPolicy::from_json(&policy.to_string())?)
}

fn whole_number(value: &Value) -> Option<u64> {
    let number = value.as_f64().or_else(|| value.as_str()?.parse().ok())?;
    (number >= 0.0 && number.fract() == 0.0).then_some(number as u64)
}

/// Gives the sizes that the file may have.
pub fn check(fields: &Fields, bucket: &str, now: SystemTime) -> Result<RangeInclusive<u64>> {
    let policy = parse(fields.require("policy")?);
    let policy = policy.map_err(|why| s3_error!(InvalidPolicyDocument, "{why}"))?;
    if OffsetDateTime::from(policy.expiration) <= now {
        fail!(AccessDenied, "the form's policy has expired");
    }
    if fields.get("bucket").is_some_and(|named| named != bucket) {
        fail!(AccessDenied, "the form is for another bucket");
    }
    let value_of = |field| if field == "bucket" { bucket } else { fields.get(field).unwrap_or("") };
    let (mut least, mut most, mut covered) = (0, Multipart::MOST_PART_BYTES, Vec::from(EXEMPT));
    for condition in &policy.conditions {
        let (field, is_met) = match condition {
            Condition::ContentLengthRange { min, max } => {
                (least, most) = (least.max(*min), most.min(*max));
                continue;
            }
            Condition::Eq { field, value } => (field, value_of(field) == value),
            // Of a list of types, a browser goes by the last.
            Condition::StartsWith { field, prefix } if field == "content-type" => {
                (field, value_of(field).split(',').all(|it| it.trim_start().starts_with(prefix)))
            }
            Condition::StartsWith { field, prefix } => (field, value_of(field).starts_with(prefix)),
        };
        if !is_met {
            fail!(AccessDenied, "the field {field:?} is not as the form's policy says");
        }
        covered.push(field);
    }
    let is_extra = |name: &&str| !covered.contains(name) && !name.starts_with("x-ignore-");
    if let Some(extra) = fields.names().chain(["bucket"]).find(is_extra) {
        fail!(AccessDenied, "the form's policy has no condition for the field {extra:?}");
    }
    Ok(least..=most)
}
