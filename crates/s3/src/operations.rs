//! The operations that are supported, and all that a request for each may say. Any other
//! `x-amz-` header, condition or query parameter is refused, so that none is silently ignored.

use protocol::Role::{self, Read, Write};
use s3s::{S3Request, S3Response, S3Result, dto::*};

use crate::{Archive, detour};

pub struct Operation {
    pub role: Role,
    /// Lists of header and parameter names. One that ends in `-` stands for all that begin so.
    words: &'static [&'static str],
}

/// What signs a request, or means nothing to a server.
const ANY: &str = "x-amz-date x-amz-content-sha256 x-amz-user-agent x-amz-api-version ?x-id \
    ?X-Amz-Algorithm ?X-Amz-Credential ?X-Amz-Date ?X-Amz-Expires ?X-Amz-SignedHeaders \
    ?X-Amz-Signature ?X-Amz-Content-Sha256 ?AWSAccessKeyId ?Expires ?Signature";

const CHECKSUMS: &str = "x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme \
    x-amz-checksum-sha1 x-amz-checksum-sha256 x-amz-sdk-checksum-algorithm";
const CHUNKS: &str = "x-amz-trailer x-amz-decoded-content-length";
const NEW: &str = "x-amz-meta- x-amz-acl x-amz-storage-class";
const EXPECT: &str = "if-match if-none-match";
const SOURCE: &str = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";
/// `x-amz-te` only offers an encoding.
const READ: &str = "if-match if-none-match if-modified-since if-unmodified-since if-range \
    x-amz-te x-amz-checksum-mode ?x-amz-checksum-mode ?versionId ?partNumber ?response-cache-control \
    ?response-content-disposition ?response-content-encoding ?response-content-language \
    ?response-content-type ?response-expires";
const WALK: &str = "?prefix ?delimiter ?encoding-type";

/// Settings of which there is only one kind here, and the words that ask for that.
pub const ONLY: [(&str, &[&str]); 5] = [
    ("x-amz-acl", &["private", "bucket-owner-full-control"]),
    ("x-amz-storage-class", &["STANDARD"]),
    ("x-amz-object-ownership", &["BucketOwnerEnforced"]),
    ("x-amz-bucket-object-lock-enabled", &["false", "False"]),
    ("?versionId", &["null"]),
];

impl Operation {
    /// A parameter's name is given with a `?` before it.
    pub fn knows(&self, word: &str) -> bool {
        let mut known = self.words.iter().chain([&ANY]).flat_map(|list| list.split(' '));
        known.any(|known| known == word || known.ends_with('-') && word.starts_with(known))
    }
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
        Write, ["x-amz-acl x-amz-object-ownership x-amz-bucket-object-lock-enabled"];
    DeleteBucket delete_bucket(DeleteBucketInput) -> DeleteBucketOutput,
        Write, [];
    HeadBucket head_bucket(HeadBucketInput) -> HeadBucketOutput,
        Read, [];
    ListBuckets list_buckets(ListBucketsInput) -> ListBucketsOutput,
        Read, ["?prefix ?max-buckets ?continuation-token"];
    GetBucketLocation get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput,
        Read, ["?location"];
    GetBucketVersioning get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput,
        Read, ["?versioning"];

    PutObject put_object(PutObjectInput) -> PutObjectOutput,
        Write, [NEW, EXPECT, CHECKSUMS, CHUNKS];
    CopyObject copy_object(CopyObjectInput) -> CopyObjectOutput,
        Write, [NEW, EXPECT, SOURCE, "x-amz-metadata-directive x-amz-tagging-directive",
            "x-amz-checksum-algorithm"];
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
        Write, [NEW, "?uploads x-amz-checksum-algorithm x-amz-checksum-type"];
    UploadPart upload_part(UploadPartInput) -> UploadPartOutput,
        Write, [CHECKSUMS, CHUNKS, "?uploadId ?partNumber"];
    UploadPartCopy upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput,
        Write, [SOURCE, "x-amz-copy-source-range ?uploadId ?partNumber"];
    ListParts list_parts(ListPartsInput) -> ListPartsOutput,
        Read, ["?uploadId ?part-number-marker ?max-parts"];
    CompleteMultipartUpload complete_multipart_upload(CompleteMultipartUploadInput)
        -> CompleteMultipartUploadOutput,
        Write, [EXPECT, CHECKSUMS, "?uploadId x-amz-checksum-type x-amz-mp-object-size"];
    AbortMultipartUpload abort_multipart_upload(AbortMultipartUploadInput)
        -> AbortMultipartUploadOutput,
        Write, ["?uploadId"];
}
