//! What a client asked, and what came back, in terms that need no HTTP.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};

use super::Moment;

/// One thing that a client wanted, with every try at it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub due: Moment,
    pub request: Request,
    pub effort: Effort,
    /// How long the client itself paused in each attempt, which the cluster isn't charged for.
    #[serde(default)]
    pub pauses: f64,
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effort {
    /// The client accepts a refusal.
    Once,
    /// The client tries again after a refusal, and must get an answer in bounded time.
    Retried,
    /// As `Retried`, for a last look: a read must succeed, a name must be answered for, and a
    /// release must find its blob gone.
    Audit,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// As its faults name it.
    pub gateway: String,
    pub began: Moment,
    pub ended: Moment,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Blob {
    pub id: String,
    pub size: u64,
}

/// A `holder` is a token's name, and a `name` is an S3 bucket and key. Either is a reference to a
/// blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Also a duplicate, and the revival of a deleted blob.
    Upload {
        blob: Blob,
        holder: String,
        manner: Manner,
    },
    /// Of an upload in parts, which [`Manner::Parts`] completes.
    Part {
        blob: Blob,
        number: u32,
        size: u64,
    },
    ListParts {
        blob: Blob,
    },
    Abort {
        blob: Blob,
    },
    Read {
        blob: Blob,
        span: Option<Span>,
    },
    Head {
        blob: Blob,
    },
    Certificate {
        blob: Blob,
    },
    Hold {
        blob: Blob,
        holder: String,
    },
    /// Drops a hold.
    Release {
        blob: Blob,
        holder: String,
    },
    /// Asks for a blob's holds and names.
    References {
        blob: Blob,
    },
    /// Whole, or as the completion of a multipart upload.
    PutName {
        name: String,
        blob: Blob,
        condition: Condition,
    },
    /// The source must name no other blob at any time in the run.
    CopyName {
        source: String,
        name: String,
        blob: Blob,
    },
    DeleteName {
        name: String,
    },
    ReadName {
        name: String,
    },
    /// A listing, in however many pages, counts as one of these for each name that it could show.
    ListName {
        name: String,
    },
    /// An operator's command, such as a new repair rate, or that a token exists or doesn't.
    Set {
        setting: String,
        value: String,
    },
    Show {
        setting: String,
    },
    /// Anything else. It may be put off, and must otherwise end in one of these ways.
    Other {
        what: String,
        deserves: Vec<Outcome>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Manner {
    Plain,
    Chunked,
    /// With its ID given beforehand.
    Named,
    /// Bytes that are saved already, or are being saved by another client.
    Again,
    /// With [`Operation::pauses`].
    Slow,
    /// The completion of an upload in parts.
    Parts,
    /// Broken off before its end.
    Cut {
        chunked: bool,
    },
    /// Other bytes than those that the ID names.
    Misnamed,
}

/// The three forms of a range. `Between` includes both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Span {
    Between(u64, u64),
    From(u64),
    Last(u64),
}

/// What a name must stand for, if a write to it is to take effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Anything,
    Nothing,
    Blob(Blob),
    /// It completes an upload that began then. It goes before other bytes that began later, or is refused.
    NotSuperseded(Moment),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub outcome: Outcome,
    /// The answer began, and then visibly broke off.
    #[serde(default)]
    pub cut: bool,
    pub body: Body,
    /// The reason for a refusal or a break.
    pub detail: Option<String>,
    /// `None` if the driver speaks no HTTP.
    pub http: Option<Http>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Done,
    /// 404.
    NotFound,
    /// 410.
    Gone,
    /// 412: a [`Condition`] wasn't met.
    Unmet,
    /// 400 or 409.
    Invalid,
    /// 401 or 403.
    Forbidden,
    /// S3 refused a signature for its date.
    ClockSkew,
    /// 503. A write may yet take effect, at any later time.
    Unavailable,
    /// Any other error, which no cluster may give.
    Failed,
    /// A write may yet take effect, at any later time.
    #[default]
    NoAnswer,
    /// No connection was made, so it has had no effect.
    NotSent,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Body {
    #[default]
    Nothing,
    /// How many bytes came, and the offset of the first that differs from the blob's. `blob` is
    /// the one that was asked for or, if a name was, the one that the answer claims to be.
    Bytes {
        blob: Blob,
        received: u64,
        first_wrong: Option<u64>,
    },
    /// `saved` is what the answer to an upload says beside the certificate.
    Certificate {
        saved: Option<Blob>,
        certificate: Certificate,
    },
    /// Each part's number and size, in order.
    Parts(Vec<(u32, u64)>),
    References(BTreeSet<String>),
    /// Every entry for the name, of which there should be one at most.
    Listed(Vec<Blob>),
    Value(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certificate {
    pub blob: Blob,
    /// The data in all its stripes.
    pub stripe_bytes: u64,
    /// How many shards acknowledged the stripe that fewest did.
    pub fewest_shards: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Http {
    pub status: u16,
    /// S3's errors are XML, and the native API's are `application/problem+json`.
    pub s3: bool,
    pub retry_after: bool,
    pub content_type: Option<String>,
    pub content_length: Option<u64>,
    pub content_range: Option<String>,
}

impl Operation {
    pub fn last(&self) -> &Attempt {
        self.attempts.last().expect("an operation is tried at least once")
    }

    pub fn succeeded(&self) -> bool {
        self.last().answer.is_success()
    }
}

impl Request {
    pub fn blob(&self) -> Option<&Blob> {
        use Request::*;
        match self {
            Upload { blob, .. } | Part { blob, .. } | ListParts { blob } | Abort { blob } => {
                Some(blob)
            }
            Read { blob, .. } | Head { blob } | Certificate { blob } | References { blob } => {
                Some(blob)
            }
            Hold { blob, .. } | Release { blob, .. } => Some(blob),
            PutName { blob, .. } | CopyName { blob, .. } => Some(blob),
            _ => None,
        }
    }

    pub fn name(&self) -> Option<&str> {
        use Request::*;
        match self {
            PutName { name, .. } | CopyName { name, .. } | DeleteName { name } => Some(name),
            ReadName { name } | ListName { name } => Some(name),
            _ => None,
        }
    }

    /// The blob whose bytes this sends whole, and so may save.
    pub fn saves(&self) -> Option<&Blob> {
        match self {
            Request::Upload { blob, manner, .. } if manner.should_save() => Some(blob),
            Request::PutName { blob, .. } => Some(blob),
            _ => None,
        }
    }

    /// Whether this changes a blob's references.
    pub fn is_write(&self) -> bool {
        use Request::*;
        self.saves().is_some()
            || matches!(self, Hold { .. } | Release { .. } | CopyName { .. } | DeleteName { .. })
    }

    pub fn is_cut(&self) -> bool {
        matches!(self, Request::Upload { manner: Manner::Cut { .. }, .. })
    }
}

impl Manner {
    pub fn should_save(self) -> bool {
        !matches!(self, Manner::Cut { .. } | Manner::Misnamed)
    }
}

impl Span {
    /// The bytes that this asks for, of a blob of this size.
    pub fn of(self, size: u64) -> Range<u64> {
        match self {
            Span::Between(first, last) => first..size.min(last + 1),
            Span::From(first) => first..size,
            Span::Last(count) => size.saturating_sub(count)..size,
        }
    }
}

impl Answer {
    pub fn new(outcome: Outcome, body: Body) -> Answer {
        Answer { outcome, body, ..Answer::default() }
    }

    pub fn is_success(&self) -> bool {
        self.outcome == Outcome::Done && !self.cut
    }

    pub fn is_retryable(&self) -> bool {
        use Outcome::*;
        self.cut || matches!(self.outcome, Unavailable | NoAnswer | NotSent | ClockSkew)
    }
}
