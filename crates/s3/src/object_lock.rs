//! Object Lock: a bucket's configuration, and a version's retention and legal hold.

use std::time::SystemTime;

use axum::http::HeaderMap;
use protocol::catalog::{
    self, BucketSetting, CatalogError, GetVersion, LockMode, LockPeriod, LockRetention, ObjectLock,
    VersionChange, Versioning,
};
use s3s::{S3Request, S3Response, dto::*, s3_error};
use time::OffsetDateTime;

use crate::{
    Archive,
    incoming::Incoming,
    terms::{Reply, Result, fail, header, set},
    versioning::version_of,
};

const MODE: &str = "x-amz-object-lock-mode";
const UNTIL: &str = "x-amz-object-lock-retain-until-date";
const LEGAL_HOLD: &str = "x-amz-object-lock-legal-hold";

fn parse_mode(mode: &str) -> Option<LockMode> {
    [LockMode::Governance, LockMode::Compliance].into_iter().find(|it| it.to_string() == mode)
}

fn hold_status(is_on: bool) -> &'static str {
    if is_on { ObjectLockLegalHoldStatus::ON } else { ObjectLockLegalHoldStatus::OFF }
}

fn parse_hold(status: &str) -> Option<bool> {
    [true, false].into_iter().find(|&it| hold_status(it) == status)
}

pub fn show(headers: &mut HeaderMap, lock: ObjectLock, today: SystemTime) {
    if let Some(retention) = lock.retention {
        let LockRetention { mode, until, .. } = retention.in_force(today.into());
        set(headers, MODE, &mode.to_string());
        set(headers, UNTIL, &until.to_string());
    }
    if let Some(is_on) = lock.legal_hold {
        set(headers, LEGAL_HOLD, hold_status(is_on));
    }
}

fn default_retention(rule: ObjectLockRule) -> Result<catalog::DefaultRetention> {
    let DefaultRetention { mode, days, years } = rule.default_retention.unwrap_or_default();
    let count = |count: i32| count.max(0) as u32;
    let (mode, period) = match (mode.and_then(|it| parse_mode(it.as_str())), days, years) {
        (Some(mode), Some(days), None) => (mode, LockPeriod::Days(count(days))),
        (Some(mode), None, Some(years)) => (mode, LockPeriod::Years(count(years))),
        _ => fail!(MalformedXML, "a default is GOVERNANCE or COMPLIANCE, for either days or years"),
    };
    if !(1..=LockPeriod::LONGEST.days()).contains(&period.days()) {
        fail!(InvalidArgument, "a default retention lasts from a day to 100 years");
    }
    Ok(catalog::DefaultRetention { mode, period })
}

impl Archive {
    fn retention(&self, mode: LockMode, until: Timestamp) -> Result<LockRetention> {
        let (until, today) = (SystemTime::from(OffsetDateTime::from(until)), self.client.date());
        if until <= today {
            fail!(
                InvalidArgument,
                "the date until which a version is retained must be in the future"
            );
        }
        Ok(LockRetention::new(mode, until.into(), today.into()))
    }

    /// What a write asks for, which is refused before any bytes are sent if its bucket has no locks.
    pub async fn lock_asked(&self, bucket: &str, headers: &HeaderMap) -> Result<ObjectLock> {
        let date = |text| Timestamp::parse(TimestampFormat::DateTime, text);
        let given = (header(headers, MODE).map(parse_mode), header(headers, UNTIL).map(date));
        let retention = match given {
            (None, None) => None,
            (Some(Some(mode)), Some(Ok(until))) => Some(self.retention(mode, until)?),
            _ => {
                fail!(InvalidArgument, "{MODE} is GOVERNANCE or COMPLIANCE, and goes with {UNTIL}")
            }
        };
        let hold =
            |it| parse_hold(it).ok_or(s3_error!(InvalidArgument, "{LEGAL_HOLD} is ON or OFF"));
        let legal_hold = header(headers, LEGAL_HOLD).map(hold).transpose()?;
        let lock = ObjectLock { retention, legal_hold };
        let get = catalog::GetBucketSettings(bucket.into());
        if lock.is_set() && !self.client.ask_with_retries(&get).await?.versioning.has_lock() {
            return Err(CatalogError::NoObjectLock.into());
        }
        Ok(lock)
    }

    async fn lock_of(&self, version: GetVersion) -> Result<ObjectLock> {
        let found = self.version(version).await?;
        let lock = found.versioning.has_lock().then_some(found.attributes.lock);
        Ok(lock.ok_or(CatalogError::NoObjectLock)?)
    }

    pub async fn get_object_lock_configuration(
        &self,
        request: S3Request<GetObjectLockConfigurationInput>,
    ) -> Reply<GetObjectLockConfigurationOutput> {
        let Versioning::Locking(default) = self.settings(request.input.bucket).await?.versioning
        else {
            fail!(ObjectLockConfigurationNotFoundError, "{}", CatalogError::NoObjectLock);
        };
        let rule = default.map(|catalog::DefaultRetention { mode, period }| {
            let (days, years) = match period {
                LockPeriod::Days(days) => (Some(days as i32), None),
                LockPeriod::Years(years) => (None, Some(years as i32)),
            };
            let mode = Some(mode.to_string().into());
            ObjectLockRule { default_retention: Some(DefaultRetention { mode, days, years }) }
        });
        let object_lock_enabled = Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED));
        let object_lock_configuration = Some(ObjectLockConfiguration { object_lock_enabled, rule });
        Ok(S3Response::new(GetObjectLockConfigurationOutput { object_lock_configuration }))
    }

    pub async fn put_object_lock_configuration(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<PutObjectLockConfigurationInput>,
    ) -> Reply<PutObjectLockConfigurationOutput> {
        Incoming::verify_xml(&extensions, headers).await?;
        let ObjectLockConfiguration { object_lock_enabled, rule } =
            input.object_lock_configuration.unwrap_or_default();
        if object_lock_enabled.is_none_or(|it| it.as_str() != ObjectLockEnabled::ENABLED) {
            fail!(MalformedXML, "ObjectLockEnabled must be Enabled, and can't be turned off");
        }
        let versioning = Versioning::Locking(rule.map(default_retention).transpose()?);
        self.configure(input.bucket, BucketSetting::Versioning(versioning)).await
    }

    pub async fn get_object_retention(
        &self,
        S3Request { input, .. }: S3Request<GetObjectRetentionInput>,
    ) -> Reply<GetObjectRetentionOutput> {
        let Some(found) = self.lock_of(version_of!(input)).await?.retention else {
            fail!(NoSuchObjectLockConfiguration, "the version has no retention");
        };
        let found = found.in_force(self.client.date().into());
        let retention = Some(ObjectLockRetention {
            mode: Some(found.mode.to_string().into()),
            retain_until_date: Some(SystemTime::from(found.until).into()),
        });
        Ok(S3Response::new(GetObjectRetentionOutput { retention }))
    }

    pub async fn put_object_retention(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<PutObjectRetentionInput>,
    ) -> Reply<PutObjectRetentionOutput> {
        Incoming::verify_xml(&extensions, headers).await?;
        let fields = |ObjectLockRetention { mode, retain_until_date }| {
            (mode.map(|it| parse_mode(it.as_str())), retain_until_date)
        };
        let retention = match input.retention.map(fields) {
            Some((None, None)) => None,
            Some((Some(Some(mode)), Some(until))) => Some(self.retention(mode, until)?),
            _ => fail!(MalformedXML, "a retention is GOVERNANCE or COMPLIANCE, until a date"),
        };
        let bypass_governance = input.bypass_governance_retention == Some(true);
        let change = VersionChange::Retention { retention, bypass_governance };
        self.change_version(version_of!(input), change).await?;
        Ok(S3Response::new(Default::default()))
    }

    pub async fn get_object_legal_hold(
        &self,
        S3Request { input, .. }: S3Request<GetObjectLegalHoldInput>,
    ) -> Reply<GetObjectLegalHoldOutput> {
        let Some(is_on) = self.lock_of(version_of!(input)).await?.legal_hold else {
            fail!(NoSuchObjectLockConfiguration, "the version has never had a legal hold");
        };
        let status = Some(ObjectLockLegalHoldStatus::from_static(hold_status(is_on)));
        let legal_hold = Some(ObjectLockLegalHold { status });
        Ok(S3Response::new(GetObjectLegalHoldOutput { legal_hold }))
    }

    pub async fn put_object_legal_hold(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<PutObjectLegalHoldInput>,
    ) -> Reply<PutObjectLegalHoldOutput> {
        Incoming::verify_xml(&extensions, headers).await?;
        let Some(is_on) = input.legal_hold.and_then(|it| parse_hold(it.status?.as_str())) else {
            fail!(MalformedXML, "a legal hold is ON or OFF");
        };
        self.change_version(version_of!(input), VersionChange::LegalHold(is_on)).await?;
        Ok(S3Response::new(Default::default()))
    }
}
