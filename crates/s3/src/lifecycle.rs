//! A bucket's lifecycle rules.

use std::collections::BTreeSet;

use protocol::catalog::{BucketSetting, Rule};
use s3s::{S3Request, S3Response, dto::*};

use crate::{
    Archive,
    incoming::Incoming,
    tagging,
    terms::{Reply, Result, fail},
    xml,
};

/// It says which objects may change their storage class, as none does here. Terraform waits until it
/// reads back what it has set.
type SizeSetting = TransitionDefaultMinimumObjectSize;

fn size_setting(rules: &[Rule]) -> Option<SizeSetting> {
    Some(SizeSetting::from_static(match rules.iter().any(|rule| rule.size_varies_by_class) {
        true => SizeSetting::VARIES_BY_STORAGE_CLASS,
        false => SizeSetting::ALL_STORAGE_CLASSES_128K,
    }))
}

impl Archive {
    pub async fn get_bucket_lifecycle_configuration(
        &self,
        request: S3Request<GetBucketLifecycleConfigurationInput>,
    ) -> Reply<GetBucketLifecycleConfigurationOutput> {
        let rules = self.settings(request.input.bucket).await?.lifecycle;
        if rules.is_empty() {
            fail!(NoSuchLifecycleConfiguration, "the bucket has no lifecycle rules");
        }
        Ok(S3Response::new(GetBucketLifecycleConfigurationOutput {
            transition_default_minimum_object_size: size_setting(&rules),
            rules: Some(rules.into_iter().map(show).collect()),
        }))
    }

    pub async fn put_bucket_lifecycle_configuration(
        &self,
        request: S3Request<PutBucketLifecycleConfigurationInput>,
    ) -> Reply<PutBucketLifecycleConfigurationOutput> {
        let S3Request { input, headers, extensions, .. } = request;
        Incoming::verify_xml(&extensions, headers).await?;
        let given = input.lifecycle_configuration.into_iter().flat_map(|it| it.rules);
        let size = input.transition_default_minimum_object_size;
        let size_varies_by_class = match size.as_ref().map(SizeSetting::as_str) {
            None | Some(SizeSetting::ALL_STORAGE_CLASSES_128K) => false,
            Some(SizeSetting::VARIES_BY_STORAGE_CLASS) => true,
            Some(_) => fail!(InvalidArgument, "there is no such default minimum object size"),
        };
        let parse = |rule| Ok(Rule { size_varies_by_class, ..parse(rule)? });
        let rules = given.map(parse).collect::<Result<Vec<_>>>()?;
        if rules.is_empty() {
            fail!(MalformedXML, "the request has no rule");
        }
        if BTreeSet::from_iter(rules.iter().map(|rule| &rule.id)).len() < rules.len() {
            fail!(InvalidArgument, "two rules have the same ID");
        }
        if Rule::check_known_at(&rules, self.client.view()?.fleet.version).is_err() {
            let version = self.client.refresh_view().await?.fleet.version;
            if let Err(why) = Rule::check_known_at(&rules, version) {
                fail!(NotImplemented, "{why}");
            }
        }
        let output = PutBucketLifecycleConfigurationOutput {
            transition_default_minimum_object_size: size_setting(&rules),
        };
        self.configure::<()>(input.bucket, BucketSetting::Lifecycle(rules)).await?;
        Ok(S3Response::new(output))
    }

    pub async fn delete_bucket_lifecycle(
        &self,
        request: S3Request<DeleteBucketLifecycleInput>,
    ) -> Reply<DeleteBucketLifecycleOutput> {
        self.configure(request.input.bucket, BucketSetting::Lifecycle(vec![])).await
    }
}

fn parse(given: LifecycleRule) -> Result<Rule> {
    let LifecycleExpiration { date, days, expired_object_delete_marker } =
        given.expiration.unwrap_or_default();
    let moves = given.transitions.is_some() || given.noncurrent_version_transitions.is_some();
    if date.is_some() || moves {
        fail!(NotImplemented, "no rule can expire objects at a date, or change a storage class");
    }
    if days.is_some() && expired_object_delete_marker == Some(true) {
        fail!(MalformedXML, "an expiration has days or removes delete markers, but not both");
    }
    let is_enabled = match given.status.as_str() {
        ExpirationStatus::ENABLED => true,
        ExpirationStatus::DISABLED => false,
        _ => fail!(MalformedXML, "a rule's status is Enabled or Disabled"),
    };
    let filter = match (given.prefix, given.filter) {
        (Some(_), Some(_)) => fail!(MalformedXML, "a rule has a prefix or a filter, but not both"),
        // A client may have dropped one that was misspelt.
        (None, None) => {
            fail!(MalformedXML, "a rule needs a Filter; an empty one covers the whole bucket")
        }
        (None, Some(filter)) => parse_filter(filter)?,
        (prefix, None) => Rule { prefix, has_bare_prefix: true, ..Rule::default() },
    };
    let (versions, uploads) =
        (given.noncurrent_version_expiration, given.abort_incomplete_multipart_upload);
    let newer = versions.as_ref().and_then(|it| it.newer_noncurrent_versions);
    let id = given.id.filter(|id| !id.is_empty());
    let rule = Rule {
        id: id.unwrap_or_else(|| hex::encode(rand::random::<[u8; 16]>())),
        is_enabled,
        current_days: days.map(|days| positive(Some(days))).transpose()?,
        noncurrent_days: versions.map(|it| positive(it.noncurrent_days)).transpose()?,
        newer_versions: newer.map(|count| positive(Some(count))).transpose()?,
        removes_lone_markers: expired_object_delete_marker,
        upload_days: uploads.map(|it| positive(it.days_after_initiation)).transpose()?,
        ..filter
    };
    check(&rule).map(|()| rule)
}

fn positive(count: Option<i32>) -> Result<u32> {
    match count {
        Some(count @ 1..) => Ok(count as u32),
        _ => fail!(InvalidArgument, "an action needs its days, and each number must be at least 1"),
    }
}

/// Gives a rule with no action.
fn parse_filter(filter: LifecycleRuleFilter) -> Result<Rule> {
    let LifecycleRuleFilter { and, object_size_greater_than, object_size_less_than, prefix, tag } =
        filter;
    let sizes = object_size_greater_than.iter().chain(&object_size_less_than).count();
    if sizes + and.iter().len() + prefix.iter().len() + tag.iter().len() > 1 {
        fail!(MalformedXML, "a filter with several conditions has them in an And");
    }
    let tags = tag.map(|tag| vec![tag]);
    let one =
        LifecycleRuleAndOperator { object_size_greater_than, object_size_less_than, prefix, tags };
    if and.as_ref().is_some_and(has_no_condition) {
        fail!(MalformedXML, "an And needs conditions");
    }
    let all = and.unwrap_or(one);
    let (least, most) = (all.object_size_greater_than, all.object_size_less_than);
    if least.is_some_and(|it| it < 0) || most.is_some_and(|it| it <= least.unwrap_or(0)) {
        fail!(InvalidArgument, "no size is within the filter's bounds");
    }
    // As in S3, a tag that is only a key matches the empty value.
    let with_value = |tag: Tag| Tag { value: tag.value.or(Some(String::new())), ..tag };
    let tags = all.tags.into_iter().flatten().map(with_value);
    Ok(Rule {
        prefix: all.prefix,
        tags: tagging::parse(tags, tagging::MOST_OF_OBJECT)?,
        larger_than: least.map(|size| size as u64),
        smaller_than: most.map(|size| size as u64),
        ..Rule::default()
    })
}

fn has_no_condition(and: &LifecycleRuleAndOperator) -> bool {
    let size = and.object_size_greater_than.or(and.object_size_less_than);
    size.is_none() && and.prefix.is_none() && and.tags.as_ref().is_none_or(Vec::is_empty)
}

fn check(rule: &Rule) -> Result<()> {
    let prefix = rule.prefix.as_deref().unwrap_or_default();
    let is_text = rule.id.chars().chain(prefix.chars()).all(xml::is_legal);
    if rule.id.chars().count() > 255 || prefix.len() > 1024 || !is_text {
        fail!(
            InvalidArgument,
            "a rule's ID is text of up to 255 characters, and its prefix of 1,024 bytes"
        );
    }
    if rule.newer_versions > Some(Rule::MOST_NEWER_VERSIONS) {
        fail!(InvalidArgument, "a rule spares {} versions at most", Rule::MOST_NEWER_VERSIONS);
    }
    let is_about_others = rule.upload_days.is_some() || rule.removes_lone_markers == Some(true);
    let days = rule.current_days.or(rule.noncurrent_days);
    if !is_about_others && days.is_none() && rule.removes_lone_markers.is_none() {
        fail!(InvalidRequest, "a rule needs an action");
    }
    let has_size = rule.larger_than.or(rule.smaller_than).is_some();
    if is_about_others && (has_size || !rule.tags.is_empty()) {
        fail!(InvalidRequest, "uploads and delete markers can't be filtered by tags or by size");
    }
    Ok(())
}

fn show(rule: Rule) -> LifecycleRule {
    let status =
        if rule.is_enabled { ExpirationStatus::ENABLED } else { ExpirationStatus::DISABLED };
    LifecycleRule {
        filter: (!rule.has_bare_prefix).then(|| show_filter(&rule)),
        prefix: rule.prefix.filter(|_| rule.has_bare_prefix),
        id: Some(rule.id),
        status: ExpirationStatus::from_static(status),
        noncurrent_version_expiration: rule.noncurrent_days.map(|days| {
            NoncurrentVersionExpiration {
                noncurrent_days: Some(days as i32),
                newer_noncurrent_versions: rule.newer_versions.map(|count| count as i32),
            }
        }),
        expiration: Some(LifecycleExpiration {
            expired_object_delete_marker: rule.removes_lone_markers,
            days: rule.current_days.map(|days| days as i32),
            date: None,
        })
        .filter(|it| *it != LifecycleExpiration::default()),
        abort_incomplete_multipart_upload: rule.upload_days.map(|days| {
            AbortIncompleteMultipartUpload { days_after_initiation: Some(days as i32) }
        }),
        transitions: None,
        noncurrent_version_transitions: None,
    }
}

fn show_filter(rule: &Rule) -> LifecycleRuleFilter {
    let (prefix, mut tags) = (rule.prefix.clone(), tagging::show(rule.tags.clone()));
    let sizes @ [object_size_greater_than, object_size_less_than] =
        [rule.larger_than, rule.smaller_than].map(|size| size.map(|size| size as i64));
    if prefix.iter().len() + tags.len() + sizes.iter().flatten().count() <= 1 {
        let (and, tag) = (None, tags.pop());
        return LifecycleRuleFilter {
            and,
            object_size_greater_than,
            object_size_less_than,
            prefix,
            tag,
        };
    }
    let tags = Some(tags);
    let and =
        LifecycleRuleAndOperator { object_size_greater_than, object_size_less_than, prefix, tags };
    LifecycleRuleFilter { and: Some(and), ..Default::default() }
}
