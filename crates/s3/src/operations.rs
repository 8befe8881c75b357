//! The operations that are supported, and all that a request for each may say.
//!
//! A write refuses any other `x-amz-` header, condition or query parameter: to ignore `?renameObject`
//! or `x-amz-write-offset-bytes` would destroy an object. A read refuses only those that would make
//! its answer wrong.

use std::sync::Arc;

use axum::http::HeaderMap;
use client::Client;
use protocol::{
    Grant, Reach,
    Right::{self, Add, Administer, Locate, Read, Write},
};
use s3s::{S3Request, S3Response, S3Result, dto::*, s3_error};

use telemetry::RequestContext;

use crate::{
    Archive,
    buckets::REGIONS,
    detour,
    encryption::{AES256, ENCRYPTION},
    read::source_name,
    terms::OWNER,
};

pub struct Operation {
    pub right: Right,
    /// Lists of header and parameter names. One that ends in `-` stands for all that begin so.
    words: &'static [&'static str],
}

/// What signs a request.
const ANY: &str = "x-amz-date x-amz-content-sha256 \
    ?X-Amz-Algorithm ?X-Amz-Credential ?X-Amz-Date ?X-Amz-Expires ?X-Amz-SignedHeaders \
    ?X-Amz-Signature ?X-Amz-Content-Sha256";

/// What changes nothing here, or only in the operations that it is for. So any write may say it, in a
/// header or in its URL. Those in [`ONLY`] are held to their values.
const INERT: &str = "?x-id x-amz-user-agent x-amz-api-version x-amz-te x-amz-cf-id x-amz-cf-pop \
    x-amz-security-token x-amz-request-payer x-amz-checksum-mode x-amz-mfa \
    x-amz-bypass-governance-retention x-amz-tagging-directive x-amz-object-annotation-directive \
    x-amz-source-expected-bucket-owner x-amz-acl x-amz-storage-class \
    x-amz-tagging x-amz-object-lock-legal-hold x-amz-object-lock-event-hold \
    x-amz-server-side-encryption-bucket-key-enabled";

/// Clients repeat these in every step of an upload or a copy. As in S3, each counts only in the
/// step that it is for.
const UPLOAD: &str = "x-amz-meta- x-amz-metadata-directive x-amz-checksum-algorithm \
    x-amz-checksum-type x-amz-sdk-checksum-algorithm x-amz-object-lock-mode \
    x-amz-object-lock-retain-until-date x-amz-server-side-encryption";

/// What a HEAD says of an object, and s3cmd sends back in a copy. It asks for nothing.
const ECHOED: &str = "x-amz-tagging-count x-amz-mp-parts-count x-amz-missing-meta x-amz-request-id";

/// Conditions and encryption, and where each kind of listing begins. A read that ignored one of these,
/// or a subresource, would answer another question.
const NEVER_IGNORED: &str = "if- x-amz-if- x-amz-server-side-encryption \
    x-amz-server-side-encryption- ?continuation-token ?key-marker ?marker ?part-number-marker \
    ?start-after ?upload-id-marker ?version-id-marker";

const SUBRESOURCES: &str = "?abac ?accelerate ?acl ?analytics \
    ?annotation ?attributes ?cors ?default-storage-class ?delete ?encryption ?intelligent-tiering \
    ?inventory ?legal-hold ?lifecycle ?location ?logging ?metadataAnnotationTable \
    ?metadataConfiguration ?metadataInventoryTable ?metadataJournalTable ?metadataTable ?metrics \
    ?notification ?object-lock ?ownershipControls ?partNumber ?policy ?policyStatus \
    ?publicAccessBlock ?renameObject ?replication ?requestPayment ?restore ?retention ?select \
    ?session ?tagging ?torrent ?uploadId ?uploads ?versionId ?versioning ?versions ?website";

const CHECKSUMS: &str = "x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme \
    x-amz-checksum-sha1 x-amz-checksum-sha256 x-amz-checksum-xxhash64 x-amz-sdk-checksum-algorithm";
const CHUNKS: &str = "x-amz-trailer x-amz-decoded-content-length";
const EXPECT: &str = "if-match if-none-match";
const SOURCE: &str = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";
const READ: &str = "if-match if-none-match if-modified-since if-unmodified-since if-range \
    x-amz-checksum-mode ?x-amz-checksum-mode ?versionId ?partNumber ?response-cache-control \
    ?response-content-disposition ?response-content-encoding ?response-content-language \
    ?response-content-type ?response-expires";
const WALK: &str = "?prefix ?delimiter ?encoding-type";

/// In S3 these differ only in price. Those that have to be restored before a read are left out.
const CLASSES: &[&str] = &[
    "STANDARD",
    "STANDARD_IA",
    "ONEZONE_IA",
    "INTELLIGENT_TIERING",
    "GLACIER_IR",
    "REDUCED_REDUNDANCY",
    "",
];

/// Settings of which there is only one kind here, and the words that ask for that.
pub const ONLY: [(&str, &[&str]); 12] = [
    ("x-amz-acl", &["private", "bucket-owner-full-control", "bucket-owner-read", ""]),
    ("x-amz-storage-class", CLASSES),
    ("x-amz-object-ownership", &["BucketOwnerEnforced"]),
    ("x-amz-bucket-namespace", &["global"]),
    ("x-amz-object-lock-event-hold", &["OFF"]),
    (ENCRYPTION, &[AES256]),
    ("x-amz-server-side-encryption-bucket-key-enabled", &["false", "False"]),
    ("x-amz-expected-bucket-owner", &[OWNER]),
    ("x-amz-source-expected-bucket-owner", &[OWNER]),
    // Outside a link, only their headers are obeyed.
    ("?x-amz-tagging", &[""]),
    ("?x-amz-object-lock-legal-hold", &["OFF"]),
    ("?bucket-region", &REGIONS),
];

/// A parameter's name is given with a `?` before it.
impl Operation {
    pub fn is_read(&self) -> bool {
        matches!(self.right, Locate | Read)
    }

    pub fn knows(&self, word: &str) -> bool {
        self.words.iter().chain([&ANY]).any(|list| has(list, word))
            || in_any_place(word) == "x-amz-expected-bucket-owner"
            || !self.is_read() && has(INERT, &in_any_place(word))
    }

    /// For a word that it doesn't know.
    pub fn ignores(&self, word: &str) -> bool {
        self.is_read() && !has(NEVER_IGNORED, &in_any_place(word)) && !has(SUBRESOURCES, word)
    }
}

pub fn is_subresource(parameter: &str) -> bool {
    has(SUBRESOURCES, &format!("?{parameter}"))
}

pub fn signs_a_request(name: &str) -> bool {
    ANY.split(' ').any(|it| it.trim_start_matches('?').eq_ignore_ascii_case(name))
}

fn has(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word || it.ends_with('-') && word.starts_with(it))
}

/// Some signers move a URL's `x-amz-` headers into its query. This gives the header's name for both.
pub fn in_any_place(word: &str) -> String {
    let name = word.trim_start_matches('?').to_ascii_lowercase();
    if name.starts_with("x-amz-") { name } else { word.into() }
}

/// The only maker of an [`Archive`], so that no operation runs outside its token's scopes.
pub struct Dispatcher(pub Arc<Client>);

/// The rights that a request needs, and where.
macro_rules! needs {
    (bucket, $right:ident, $it:ident) => {
        [($right, Reach::keys(&$it.input.bucket, ""))]
    };
    (some_of_bucket, $right:ident, $it:ident) => {
        [($right, Reach::Bucket($it.input.bucket.clone()))]
    };
    (prefix, $right:ident, $it:ident) => {
        [($right, Reach::keys(&$it.input.bucket, $it.input.prefix.as_deref().unwrap_or_default()))]
    };
    (key, $right:ident, $it:ident) => {
        [($right, Reach::keys(&$it.input.bucket, &$it.input.key))]
    };
    (key_and_source, $right:ident, $it:ident) => {
        needs!(key, $right, $it).into_iter().chain([(Read, source_of(&$it.headers))])
    };
    // The operation leaves out what the token doesn't cover.
    (filtered, $right:ident, $it:ident) => {
        [($right, Reach::Anywhere)]
    };
}

/// A source that is malformed is the operation's to refuse.
fn source_of(headers: &HeaderMap) -> Reach {
    source_name(headers).map_or(Reach::Anywhere, |it| Reach::keys(&it.0.bucket, &it.0.key))
}

macro_rules! operations {
    ($($name:ident $method:ident($input:ty) -> $output:ty, $right:ident $about:ident, $words:expr;)*) => {
        /// Their names.
        pub const OPERATIONS: &[&str] = &[$(stringify!($name)),*];

        pub fn find(name: &str) -> Option<Operation> {
            match name {
                $(stringify!($name) => Some(Operation { right: $right, words: &$words }),)*
                _ => None,
            }
        }

        #[async_trait::async_trait]
        impl s3s::S3 for Dispatcher {$(
            async fn $method(&self, request: S3Request<$input>) -> S3Result<S3Response<$output>> {
                let grant: Arc<Grant> = request.extensions.get().cloned().ok_or(s3_error!(AccessDenied))?;
                for (right, reach) in needs!($about, $right, request) {
                    if !RequestContext::needs(&grant, right, reach) {
                        return Err(s3_error!(AccessDenied, "{}", grant.refusal(right)));
                    }
                }
                let archive = Archive { client: self.0.clone(), grant };
                Ok(archive.$method(detour::restore(request)).await?)
            }
        )*}
    };
}

operations! {
    CreateBucket create_bucket(CreateBucketInput) -> CreateBucketOutput,
        Add some_of_bucket, ["x-amz-object-ownership x-amz-bucket-object-lock-enabled x-amz-bucket-namespace"];
    DeleteBucket delete_bucket(DeleteBucketInput) -> DeleteBucketOutput,
        Write bucket, [];
    HeadBucket head_bucket(HeadBucketInput) -> HeadBucketOutput,
        Locate some_of_bucket, [];
    ListBuckets list_buckets(ListBucketsInput) -> ListBucketsOutput,
        Locate filtered, ["?prefix ?bucket-region ?max-buckets ?continuation-token"];
    GetBucketLocation get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput,
        Locate some_of_bucket, ["?location"];
    GetBucketVersioning get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput,
        Locate some_of_bucket, ["?versioning"];
    PutBucketVersioning put_bucket_versioning(PutBucketVersioningInput) -> PutBucketVersioningOutput,
        Administer bucket, [CHECKSUMS, "?versioning"];
    GetObjectLockConfiguration get_object_lock_configuration(GetObjectLockConfigurationInput)
        -> GetObjectLockConfigurationOutput,
        Locate some_of_bucket, ["?object-lock"];
    PutObjectLockConfiguration put_object_lock_configuration(PutObjectLockConfigurationInput)
        -> PutObjectLockConfigurationOutput,
        Administer bucket, [CHECKSUMS, "?object-lock x-amz-bucket-object-lock-token"];
    GetBucketLifecycleConfiguration get_bucket_lifecycle_configuration(GetBucketLifecycleConfigurationInput)
        -> GetBucketLifecycleConfigurationOutput,
        Read bucket, ["?lifecycle"];
    PutBucketLifecycleConfiguration put_bucket_lifecycle_configuration(PutBucketLifecycleConfigurationInput)
        -> PutBucketLifecycleConfigurationOutput,
        Administer bucket, [CHECKSUMS, "?lifecycle x-amz-transition-default-minimum-object-size"];
    DeleteBucketLifecycle delete_bucket_lifecycle(DeleteBucketLifecycleInput)
        -> DeleteBucketLifecycleOutput,
        Administer bucket, ["?lifecycle"];
    GetBucketTagging get_bucket_tagging(GetBucketTaggingInput) -> GetBucketTaggingOutput,
        Read bucket, ["?tagging"];
    PutBucketTagging put_bucket_tagging(PutBucketTaggingInput) -> PutBucketTaggingOutput,
        Write bucket, [CHECKSUMS, "?tagging"];
    DeleteBucketTagging delete_bucket_tagging(DeleteBucketTaggingInput) -> DeleteBucketTaggingOutput,
        Write bucket, ["?tagging"];
    GetBucketCors get_bucket_cors(GetBucketCorsInput) -> GetBucketCorsOutput,
        Read some_of_bucket, ["?cors"];
    PutBucketCors put_bucket_cors(PutBucketCorsInput) -> PutBucketCorsOutput,
        Write bucket, [CHECKSUMS, "?cors"];
    DeleteBucketCors delete_bucket_cors(DeleteBucketCorsInput) -> DeleteBucketCorsOutput,
        Write bucket, ["?cors"];

    PutBucketAcl put_bucket_acl(PutBucketAclInput) -> PutBucketAclOutput,
        Write bucket, [CHECKSUMS, "?acl"];
    GetBucketAcl get_bucket_acl(GetBucketAclInput) -> GetBucketAclOutput,
        Read some_of_bucket, ["?acl"];
    GetBucketPolicy get_bucket_policy(GetBucketPolicyInput) -> GetBucketPolicyOutput,
        Read some_of_bucket, ["?policy"];
    GetBucketPolicyStatus get_bucket_policy_status(GetBucketPolicyStatusInput) -> GetBucketPolicyStatusOutput,
        Read some_of_bucket, ["?policyStatus"];
    DeleteBucketPolicy delete_bucket_policy(DeleteBucketPolicyInput) -> DeleteBucketPolicyOutput,
        Write bucket, ["?policy"];
    GetBucketEncryption get_bucket_encryption(GetBucketEncryptionInput) -> GetBucketEncryptionOutput,
        Read some_of_bucket, ["?encryption"];
    DeleteBucketEncryption delete_bucket_encryption(DeleteBucketEncryptionInput)
        -> DeleteBucketEncryptionOutput,
        Write bucket, ["?encryption"];
    GetBucketWebsite get_bucket_website(GetBucketWebsiteInput) -> GetBucketWebsiteOutput,
        Read some_of_bucket, ["?website"];
    GetBucketReplication get_bucket_replication(GetBucketReplicationInput) -> GetBucketReplicationOutput,
        Read some_of_bucket, ["?replication"];
    GetBucketLogging get_bucket_logging(GetBucketLoggingInput) -> GetBucketLoggingOutput,
        Read some_of_bucket, ["?logging"];
    GetBucketNotificationConfiguration get_bucket_notification_configuration(GetBucketNotificationConfigurationInput)
        -> GetBucketNotificationConfigurationOutput,
        Read some_of_bucket, ["?notification"];
    GetBucketAccelerateConfiguration get_bucket_accelerate_configuration(GetBucketAccelerateConfigurationInput)
        -> GetBucketAccelerateConfigurationOutput,
        Read some_of_bucket, ["?accelerate"];
    GetBucketRequestPayment get_bucket_request_payment(GetBucketRequestPaymentInput)
        -> GetBucketRequestPaymentOutput,
        Read some_of_bucket, ["?requestPayment"];
    GetObjectAcl get_object_acl(GetObjectAclInput) -> GetObjectAclOutput,
        Read key, ["?acl ?versionId"];
    PutObjectAcl put_object_acl(PutObjectAclInput) -> PutObjectAclOutput,
        Add key, [CHECKSUMS, "?acl ?versionId"];

    PutObject put_object(PutObjectInput) -> PutObjectOutput,
        Add key, [UPLOAD, ECHOED, EXPECT, CHECKSUMS, CHUNKS];
    CopyObject copy_object(CopyObjectInput) -> CopyObjectOutput,
        Add key_and_source, [UPLOAD, ECHOED, EXPECT, SOURCE];
    DeleteObject delete_object(DeleteObjectInput) -> DeleteObjectOutput,
        Write key, ["if-match ?versionId"];
    DeleteObjects delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput,
        Write some_of_bucket, [CHECKSUMS, "?delete"];
    GetObject get_object(GetObjectInput) -> GetObjectOutput,
        Read key, [READ];
    HeadObject head_object(HeadObjectInput) -> HeadObjectOutput,
        Read key, [READ];
    GetObjectAttributes get_object_attributes(GetObjectAttributesInput) -> GetObjectAttributesOutput,
        Read key, ["?attributes ?versionId"];
    GetObjectTagging get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput,
        Read key, ["?tagging ?versionId"];
    PutObjectTagging put_object_tagging(PutObjectTaggingInput) -> PutObjectTaggingOutput,
        Write key, [CHECKSUMS, "?tagging ?versionId"];
    DeleteObjectTagging delete_object_tagging(DeleteObjectTaggingInput) -> DeleteObjectTaggingOutput,
        Write key, ["?tagging ?versionId"];
    GetObjectRetention get_object_retention(GetObjectRetentionInput) -> GetObjectRetentionOutput,
        Read key, ["?retention ?versionId"];
    PutObjectRetention put_object_retention(PutObjectRetentionInput) -> PutObjectRetentionOutput,
        Write key, [CHECKSUMS, "?retention ?versionId"];
    GetObjectLegalHold get_object_legal_hold(GetObjectLegalHoldInput) -> GetObjectLegalHoldOutput,
        Read key, ["?legal-hold ?versionId"];
    PutObjectLegalHold put_object_legal_hold(PutObjectLegalHoldInput) -> PutObjectLegalHoldOutput,
        Write key, [CHECKSUMS, "?legal-hold ?versionId"];

    ListObjects list_objects(ListObjectsInput) -> ListObjectsOutput,
        Read prefix, [WALK, "?marker ?max-keys"];
    ListObjectsV2 list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output,
        Read prefix, [WALK, "?list-type ?continuation-token ?start-after ?fetch-owner ?max-keys"];
    ListObjectVersions list_object_versions(ListObjectVersionsInput) -> ListObjectVersionsOutput,
        Read prefix, [WALK, "?versions ?key-marker ?version-id-marker ?max-keys"];
    ListMultipartUploads list_multipart_uploads(ListMultipartUploadsInput)
        -> ListMultipartUploadsOutput,
        Read prefix, [WALK, "?uploads ?key-marker ?upload-id-marker ?max-uploads"];

    CreateMultipartUpload create_multipart_upload(CreateMultipartUploadInput)
        -> CreateMultipartUploadOutput,
        Add key, [UPLOAD, ECHOED, "?uploads"];
    UploadPart upload_part(UploadPartInput) -> UploadPartOutput,
        Add key, [UPLOAD, CHECKSUMS, CHUNKS, "?uploadId ?partNumber"];
    UploadPartCopy upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput,
        Add key_and_source, [UPLOAD, SOURCE, "x-amz-copy-source-range ?uploadId ?partNumber"];
    ListParts list_parts(ListPartsInput) -> ListPartsOutput,
        Locate key, ["?uploadId ?part-number-marker ?max-parts"];
    CompleteMultipartUpload complete_multipart_upload(CompleteMultipartUploadInput)
        -> CompleteMultipartUploadOutput,
        Add key, [UPLOAD, EXPECT, CHECKSUMS, "?uploadId x-amz-mp-object-size"];
    AbortMultipartUpload abort_multipart_upload(AbortMultipartUploadInput)
        -> AbortMultipartUploadOutput,
        Add key, ["?uploadId"];
}
