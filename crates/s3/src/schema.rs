//! The XML documents that requests have: every element, and what it holds.

use Content::{Boolean, Date, Elements, Ignored, Number, Off, Optional, Text};

#[derive(Clone, Copy)]
pub enum Content {
    Text,
    /// Text that says nothing if it is empty.
    Optional,
    Number,
    Boolean,
    Date,
    /// A setting that we lack, and which a document may therefore only turn off.
    Off,
    /// Text that asks for nothing.
    Ignored,
    Elements(&'static [Element]),
}

/// Its names, with blanks between them. The first is the one that `s3s` knows.
pub type Element = (&'static str, Content);

/// Early releases of AWS's SDKs name a root after its type, which S3 accepts.
pub fn root_of(operation: &str) -> Option<Element> {
    let (names, children): (_, &[Element]) = match operation {
        "CompleteMultipartUpload" => {
            ("CompleteMultipartUpload CompletedMultipartUpload", &[("Part", PART)])
        }
        "CreateBucket" => ("CreateBucketConfiguration", NEW_BUCKET),
        "DeleteObjects" => ("Delete", &[("Object", OBJECT), ("Quiet", Boolean)]),
        "PutBucketAcl" | "PutObjectAcl" => ("AccessControlPolicy", ACL),
        "PutBucketCors" => ("CORSConfiguration", &[("CORSRule", CORS_RULE)]),
        // MinIO's exports have the date of their last change.
        "PutBucketLifecycleConfiguration" => (
            "LifecycleConfiguration BucketLifecycleConfiguration",
            &[("Rule", LIFECYCLE_RULE), ("ExpiryUpdatedAt", Ignored)],
        ),
        "PutBucketTagging" | "PutObjectTagging" => ("Tagging", &[("TagSet", TAGS)]),
        "PutBucketVersioning" => {
            ("VersioningConfiguration", &[("Status", Text), ("MfaDelete MFADelete", Text)])
        }
        "PutObjectLegalHold" => ("LegalHold ObjectLockLegalHold", &[("Status", Text)]),
        "PutObjectLockConfiguration" => ("ObjectLockConfiguration", LOCK),
        "PutObjectRetention" => (
            "Retention ObjectLockRetention",
            &[("Mode", Text), ("RetainUntilDate", Date), ("EventHold", Off)],
        ),
        _ => return None,
    };
    Some((names, Elements(children)))
}

/// MinIO's SDK for Go has written each checksum that a part lacks as an empty one. That for Java sends
/// back all that a listing of parts has said.
const PART: Content = Elements(&[
    ("PartNumber", Number),
    ("ETag", Text),
    ("ChecksumCRC32", Optional),
    ("ChecksumCRC32C", Optional),
    ("ChecksumCRC64NVME", Optional),
    ("ChecksumSHA1", Optional),
    ("ChecksumSHA256 ChecksumXXHASH64", Optional),
    ("LastModified", Ignored),
    ("Size", Ignored),
]);

const NEW_BUCKET: &[Element] = &[
    ("LocationConstraint", Text),
    ("Location", Elements(&[("Name", Text), ("Type", Text)])),
    ("Bucket", Elements(&[("DataRedundancy", Text), ("Type", Text)])),
    ("Tags", TAGS),
];

const OBJECT: Content = Elements(&[
    ("Key", Text),
    ("VersionId", Text),
    ("ETag", Text),
    // The operation refuses these two, whatever they say.
    ("LastModifiedTime", Text),
    ("Size", Number),
]);

const ACL: &[Element] = &[
    ("Owner", Elements(&[("ID", Text), ("DisplayName", Text)])),
    (
        "AccessControlList",
        Elements(&[("Grant", Elements(&[("Grantee", GRANTEE), ("Permission", Text)]))]),
    ),
];

const GRANTEE: Content =
    Elements(&[("ID", Text), ("DisplayName", Text), ("EmailAddress", Text), ("URI", Text)]);

const CORS_RULE: Content = Elements(&[
    ("ID", Text),
    ("AllowedOrigin", Text),
    ("AllowedMethod", Text),
    ("AllowedHeader", Text),
    ("ExposeHeader", Text),
    ("MaxAgeSeconds", Number),
]);

const TAG: Content = Elements(&[("Key", Text), ("Value", Text)]);
const TAGS: Content = Elements(&[("Tag", TAG)]);

const LIFECYCLE_RULE: Content = Elements(&[
    ("ID", Text),
    ("Status", Text),
    ("Prefix", Text),
    ("Filter", Elements(&[PREFIX, ("Tag", TAG), LARGER, SMALLER, ("And", AND)])),
    ("AbortIncompleteMultipartUpload", Elements(&[("DaysAfterInitiation", Number)])),
    ("Expiration", Elements(&[("Date", Date), DAYS, ("ExpiredObjectDeleteMarker", Boolean)])),
    ("NoncurrentVersionExpiration", Elements(&[NONCURRENT_DAYS, NEWER])),
    ("NoncurrentVersionTransition", Elements(&[NONCURRENT_DAYS, NEWER, CLASS])),
    ("Transition", Elements(&[("Date", Date), DAYS, CLASS])),
]);

const AND: Content = Elements(&[PREFIX, ("Tag", TAG), LARGER, SMALLER]);
const PREFIX: Element = ("Prefix", Text);
const LARGER: Element = ("ObjectSizeGreaterThan", Number);
const SMALLER: Element = ("ObjectSizeLessThan", Number);
const DAYS: Element = ("Days", Number);
const NONCURRENT_DAYS: Element = ("NoncurrentDays", Number);
const NEWER: Element = ("NewerNoncurrentVersions", Number);
const CLASS: Element = ("StorageClass", Text);

const LOCK: &[Element] = &[
    ("ObjectLockEnabled", Text),
    (
        "Rule",
        Elements(&[("DefaultRetention", Elements(&[("Mode", Text), DAYS, ("Years", Number)]))]),
    ),
];
