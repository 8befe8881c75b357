//! The operations that are supported, and all that a request for each may say.
//!
//! A write refuses any other `x-amz-` header, condition or query parameter: to ignore `?renameObject`
//! or `x-amz-write-offset-bytes` would destroy an object. A read refuses only those that would make
//! its answer wrong.

use protocol::Role::{self, Read, Write};
use s3s::{S3Request, S3Response, S3Result, dto::*};

use crate::{Archive, REGION, detour, terms::OWNER};

pub struct Operation {
    pub role: Role,
    /// Lists of header and parameter names. One that ends in `-` stands for all that begin so.
    words: &'static [&'static str],
}

/// What signs a request.
const ANY: &str = "x-amz-date x-amz-content-sha256 \
    ?X-Amz-Algorithm ?X-Amz-Credential ?X-Amz-Date ?X-Amz-Expires ?X-Amz-SignedHeaders \
    ?X-Amz-Signature ?X-Amz-Content-Sha256 ?AWSAccessKeyId ?Expires ?Signature";

/// What changes nothing here, so any write may say it, in a header or in its URL. Those in [`ONLY`]
/// are held to their values.
const INERT: &str = "?x-id x-amz-user-agent x-amz-api-version x-amz-te x-amz-cf-id x-amz-cf-pop \
    x-amz-security-token x-amz-request-payer x-amz-checksum-mode x-amz-mfa \
    x-amz-bypass-governance-retention x-amz-tagging-directive x-amz-object-annotation-directive \
    x-amz-source-expected-bucket-owner x-amz-acl x-amz-storage-class \
    x-amz-tagging x-amz-object-lock-legal-hold x-amz-object-lock-event-hold \
    x-amz-server-side-encryption-bucket-key-enabled";

/// Clients repeat these in every step of an upload or a copy. As in S3, each counts only in the
/// step that it is for.
const UPLOAD: &str = "x-amz-meta- x-amz-metadata-directive x-amz-checksum-algorithm \
    x-amz-checksum-type x-amz-sdk-checksum-algorithm";

/// S3's subresources, conditions and encryption, and where each kind of listing begins. A read that
/// ignored one would answer another question.
const NEVER_IGNORED: &str = "if- x-amz-if- x-amz-server-side-encryption \
    x-amz-server-side-encryption- ?abac ?accelerate ?acl ?analytics \
    ?annotation ?attributes ?cors ?default-storage-class ?delete ?encryption ?intelligent-tiering \
    ?inventory ?legal-hold ?lifecycle ?location ?logging ?metadataAnnotationTable \
    ?metadataConfiguration ?metadataInventoryTable ?metadataJournalTable ?metadataTable ?metrics \
    ?notification ?object-lock ?ownershipControls ?partNumber ?policy ?policyStatus \
    ?publicAccessBlock ?renameObject ?replication ?requestPayment ?restore ?retention ?select \
    ?session ?tagging ?torrent ?uploadId ?uploads ?versionId ?versioning ?versions ?website \
    ?continuation-token ?key-marker ?marker ?part-number-marker ?start-after ?upload-id-marker \
    ?version-id-marker";

const CHECKSUMS: &str = "x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme \
    x-amz-checksum-sha1 x-amz-checksum-sha256 x-amz-sdk-checksum-algorithm";
const CHUNKS: &str = "x-amz-trailer x-amz-decoded-content-length";
const EXPECT: &str = "if-match if-none-match";
const SOURCE: &str = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";
const READ: &str = "if-match if-none-match if-modified-since if-unmodified-since if-range \
    x-amz-checksum-mode ?x-amz-checksum-mode ?versionId ?partNumber ?response-cache-control \
    ?response-content-disposition ?response-content-encoding ?response-content-language \
    ?response-content-type ?response-expires";
const WALK: &str = "?prefix ?delimiter ?encoding-type";

/// Settings of which there is only one kind here, and the words that ask for that.
pub const ONLY: [(&str, &[&str]); 13] = [
    ("x-amz-acl", &["private", "bucket-owner-full-control", "bucket-owner-read", ""]),
    ("x-amz-storage-class", &["STANDARD", ""]),
    ("x-amz-tagging", &[""]),
    ("x-amz-object-ownership", &["BucketOwnerEnforced"]),
    ("x-amz-bucket-namespace", &["global"]),
    ("x-amz-bucket-object-lock-enabled", &["false", "False"]),
    ("x-amz-object-lock-legal-hold", &["OFF"]),
    ("x-amz-object-lock-event-hold", &["OFF"]),
    ("x-amz-server-side-encryption-bucket-key-enabled", &["false", "False"]),
    ("x-amz-expected-bucket-owner", &[OWNER]),
    ("x-amz-source-expected-bucket-owner", &[OWNER]),
    ("?bucket-region", &[REGION]),
    ("?versionId", &["null"]),
];

/// A parameter's name is given with a `?` before it.
impl Operation {
    pub fn knows(&self, word: &str) -> bool {
        self.words.iter().chain([&ANY]).any(|list| has(list, word))
            || in_any_place(word) == "x-amz-expected-bucket-owner"
            || self.role > Read && has(INERT, &in_any_place(word))
    }

    /// For a word that it doesn't know.
    pub fn ignores(&self, word: &str) -> bool {
        self.role == Read && !has(NEVER_IGNORED, &in_any_place(word))
    }
}

fn has(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word || it.ends_with('-') && word.starts_with(it))
}

/// Some signers move a URL's `x-amz-` headers into its query. This gives the header's name for both.
pub fn in_any_place(word: &str) -> String {
    let name = word.trim_start_matches('?').to_ascii_lowercase();
    if name.starts_with("x-amz-") { name } else { word.into() }
}

macro_rules! operations {
    ($($name:ident $method:ident($input:ty) -> $output:ty, $role:expr, $words:expr;)*) => {
        pub fn find(name: &str) -> Option<Operation> {
            match name {
                $(stringify!($name) => Some(Operation { role: $role, words: &$words }),)*
                _ => None,
            }
        }

        #[async_trait::async_trait]
        impl s3s::S3 for Archive {$(
            async fn $method(&self, request: S3Request<$input>) -> S3Result<S3Response<$output>> {
                Ok(Archive::$method(self, detour::restore(request)).await?)
            }
        )*}
    };
}

operations! {
    CreateBucket create_bucket(CreateBucketInput) -> CreateBucketOutput,
        Write, ["x-amz-object-ownership x-amz-bucket-object-lock-enabled x-amz-bucket-namespace"];
    DeleteBucket delete_bucket(DeleteBucketInput) -> DeleteBucketOutput,
        Write, [];
    HeadBucket head_bucket(HeadBucketInput) -> HeadBucketOutput,
        Read, [];
    ListBuckets list_buckets(ListBucketsInput) -> ListBucketsOutput,
        Read, ["?prefix ?bucket-region ?max-buckets ?continuation-token"];
    GetBucketLocation get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput,
        Read, ["?location"];
    GetBucketVersioning get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput,
        Read, ["?versioning"];

    PutObject put_object(PutObjectInput) -> PutObjectOutput,
        Write, [UPLOAD, EXPECT, CHECKSUMS, CHUNKS];
    CopyObject copy_object(CopyObjectInput) -> CopyObjectOutput,
        Write, [UPLOAD, EXPECT, SOURCE];
    DeleteObject delete_object(DeleteObjectInput) -> DeleteObjectOutput,
        Write, ["if-match ?versionId"];
    DeleteObjects delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput,
        Write, [CHECKSUMS, "?delete"];
    GetObject get_object(GetObjectInput) -> GetObjectOutput,
        Read, [READ];
    HeadObject head_object(HeadObjectInput) -> HeadObjectOutput,
        Read, [READ];
    GetObjectTagging get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput,
        Read, ["?tagging ?versionId"];

    ListObjects list_objects(ListObjectsInput) -> ListObjectsOutput,
        Read, [WALK, "?marker ?max-keys"];
    ListObjectsV2 list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output,
        Read, [WALK, "?list-type ?continuation-token ?start-after ?fetch-owner ?max-keys"];
    ListObjectVersions list_object_versions(ListObjectVersionsInput) -> ListObjectVersionsOutput,
        Read, [WALK, "?versions ?key-marker ?version-id-marker ?max-keys"];
    ListMultipartUploads list_multipart_uploads(ListMultipartUploadsInput)
        -> ListMultipartUploadsOutput,
        Read, [WALK, "?uploads ?key-marker ?upload-id-marker ?max-uploads"];

    CreateMultipartUpload create_multipart_upload(CreateMultipartUploadInput)
        -> CreateMultipartUploadOutput,
        Write, [UPLOAD, "?uploads"];
    UploadPart upload_part(UploadPartInput) -> UploadPartOutput,
        Write, [UPLOAD, CHECKSUMS, CHUNKS, "?uploadId ?partNumber"];
    UploadPartCopy upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput,
        Write, [UPLOAD, SOURCE, "x-amz-copy-source-range ?uploadId ?partNumber"];
    ListParts list_parts(ListPartsInput) -> ListPartsOutput,
        Read, ["?uploadId ?part-number-marker ?max-parts"];
    CompleteMultipartUpload complete_multipart_upload(CompleteMultipartUploadInput)
        -> CompleteMultipartUploadOutput,
        Write, [UPLOAD, EXPECT, CHECKSUMS, "?uploadId x-amz-mp-object-size"];
    AbortMultipartUpload abort_multipart_upload(AbortMultipartUploadInput)
        -> AbortMultipartUploadOutput,
        Write, ["?uploadId"];
}
