//! S3's settings that are the same for every bucket and object here, and mostly "none".

use axum::http::StatusCode;
use protocol::catalog::GetBucket;
use s3s::{S3Request, S3Response, S3Result, dto::*, s3_error};

use crate::{
    Archive,
    terms::{OWNER, Reply, Result, fail, owner},
    versioning::version_of,
};

/// One a line: the operation, and its answer if the bucket exists.
macro_rules! answers {
    ($($method:ident($input:ty) -> $output:ty = $answer:expr;)*) => {
        impl Archive {$(
            pub async fn $method(&self, request: S3Request<$input>) -> Reply<$output> {
                self.if_bucket_exists(request.input.bucket, $answer).await
            }
        )*}
    };
}

answers! {
    get_bucket_acl(GetBucketAclInput) -> GetBucketAclOutput =
        Ok(GetBucketAclOutput { grants: Some(vec![owners_grant()]), owner: owner() });
    get_bucket_policy(GetBucketPolicyInput) -> GetBucketPolicyOutput =
        Err(s3_error!(NoSuchBucketPolicy, "access is by tokens, and no bucket has a policy"));
    get_bucket_policy_status(GetBucketPolicyStatusInput) -> GetBucketPolicyStatusOutput =
        Ok(GetBucketPolicyStatusOutput { policy_status: Some(PolicyStatus { is_public: Some(false) }) });
    delete_bucket_policy(DeleteBucketPolicyInput) -> DeleteBucketPolicyOutput =
        Ok(Default::default());
    delete_bucket_encryption(DeleteBucketEncryptionInput) -> DeleteBucketEncryptionOutput =
        Ok(Default::default());
    get_bucket_website(GetBucketWebsiteInput) -> GetBucketWebsiteOutput =
        Err(s3_error!(NoSuchWebsiteConfiguration, "no bucket is a website"));
    get_bucket_replication(GetBucketReplicationInput) -> GetBucketReplicationOutput =
        Err(s3_error!(ReplicationConfigurationNotFoundError, "no bucket has replication rules"));
    get_bucket_logging(GetBucketLoggingInput) -> GetBucketLoggingOutput =
        Ok(Default::default());
    get_bucket_notification_configuration(GetBucketNotificationConfigurationInput) -> GetBucketNotificationConfigurationOutput =
        Ok(Default::default());
    get_bucket_accelerate_configuration(GetBucketAccelerateConfigurationInput) -> GetBucketAccelerateConfigurationOutput =
        Ok(Default::default());
    get_bucket_request_payment(GetBucketRequestPaymentInput) -> GetBucketRequestPaymentOutput =
        Ok(GetBucketRequestPaymentOutput { payer: Some(Payer::from_static(Payer::BUCKET_OWNER)) });
}

impl Archive {
    pub async fn if_bucket_exists<T>(&self, bucket: String, mut answer: S3Result<T>) -> Reply<T> {
        self.client.ask(&GetBucket(bucket)).await?;
        // `s3s` has 400 for one of them.
        if let Err(none) = &mut answer {
            none.set_status_code(StatusCode::NOT_FOUND);
        }
        Ok(S3Response::new(answer?))
    }

    pub async fn put_bucket_acl(
        &self,
        S3Request { input, .. }: S3Request<PutBucketAclInput>,
    ) -> Reply<PutBucketAclOutput> {
        require_private(input.acl.is_some(), input.access_control_policy)?;
        self.if_bucket_exists(input.bucket, Ok(Default::default())).await
    }

    pub async fn get_object_acl(
        &self,
        S3Request { input, .. }: S3Request<GetObjectAclInput>,
    ) -> Reply<GetObjectAclOutput> {
        self.version(version_of!(input)).await?;
        let grants = Some(vec![owners_grant()]);
        Ok(S3Response::new(GetObjectAclOutput { grants, owner: owner(), request_charged: None }))
    }

    pub async fn put_object_acl(
        &self,
        S3Request { input, .. }: S3Request<PutObjectAclInput>,
    ) -> Reply<PutObjectAclOutput> {
        require_private(input.acl.is_some(), input.access_control_policy)?;
        self.version(version_of!(input)).await?;
        Ok(S3Response::new(Default::default()))
    }
}

fn owners_grant() -> Grant {
    let grantee = Grantee {
        id: Some(OWNER.into()),
        display_name: Some(OWNER.into()),
        type_: Type::from_static(Type::CANONICAL_USER),
        email_address: None,
        uri: None,
    };
    let permission = Some(Permission::from_static(Permission::FULL_CONTROL));
    Grant { grantee: Some(grantee), permission }
}

/// Tools that copy an object give it the ACL that they have read. A canned one has been
/// [checked](crate::operations::ONLY) already.
fn require_private(is_canned: bool, policy: Option<AccessControlPolicy>) -> Result<()> {
    let essence = |it: &Grant| (it.grantee.clone().and_then(|it| it.id), it.permission.clone());
    match policy.map(|it| it.grants.unwrap_or_default()).as_deref() {
        None if is_canned => Ok(()),
        None => fail!(MalformedACLError, "the request has no ACL"),
        Some([only]) if essence(only) == essence(&owners_grant()) => Ok(()),
        Some(_) => fail!(NotImplemented, "the only ACL is private; share with a token or a link"),
    }
}
