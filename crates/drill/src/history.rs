//! The record of a run: what was sent, what came back, and what was done to the cluster.

use std::{
    fs::{self, File},
    io::Write,
    ops::Range,
    path::Path,
    sync::LazyLock,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::schedule::{Kind, Role, Stage};

/// Seconds since 1970.
pub type Moment = f64;

/// Reads the wall clock only once, so that a step in it can't reorder a history.
pub fn now() -> Moment {
    static START: LazyLock<(Moment, Instant)> = LazyLock::new(|| {
        (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(), Instant::now())
    });
    START.0 + START.1.elapsed().as_secs_f64()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// How a drill's cluster reaches its ledger. With `locks`, one frozen coordinator can stop all.
    Ledger {
        coordinators: usize,
        locks: bool,
    },
    Operation(Operation),
    Deed(Deed),
    /// Whether a name got an answer, once the load had stopped.
    Settled {
        name: String,
        readable: bool,
    },
    /// What one of the clerks' blobs answered in the end, when nothing kept it.
    Dropped {
        size: u64,
        status: Option<u16>,
    },
    Status(Sample),
    /// What `epoch plan` promised for the change that would begin `epoch`.
    Planned {
        epoch: u64,
        bound_seconds: f64,
    },
    Fault(Fault),
    Healed {
        at: Moment,
        name: String,
    },
    /// A node that called itself retired was killed and emptied.
    Unplugged {
        at: Moment,
        name: String,
    },
    /// A process ended, and not by the drill's hand.
    Died {
        at: Moment,
        name: String,
    },
    /// What `shardtide verify` made of a certificate, as it was given or with another ID in it.
    Verified {
        id: String,
        altered: bool,
        accepted: bool,
    },
    /// The last word of `fsck`, after the cluster had time to heal.
    Fsck {
        blobs: u64,
        degraded: u64,
        unreadable: u64,
    },
    /// Something that a reader of the verdict should know.
    Remark {
        text: String,
    },
    /// The run went to its end, and tried to read back all that it had saved.
    Ended,
}

/// One thing that an editor wanted, with every try at it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub due: Moment,
    pub id: String,
    pub size: u64,
    pub request: Request,
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Put(Manner),
    Get,
    Range(Span),
    Head,
    Certificate,
    /// A whole read, once the load has stopped.
    ReadBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Manner {
    Plain,
    Chunked,
    /// With its ID in the path.
    Named,
    /// Bytes that are saved already, or are being saved by another editor.
    Again,
    /// With pauses that add up to [`Manner::DAWDLE_SECONDS`].
    Slow,
    /// Broken off half way.
    Cut {
        chunked: bool,
    },
    /// Other bytes than those that the ID in the path names.
    Misnamed,
}

impl Manner {
    pub const DAWDLE_SECONDS: f64 = 4.0;

    pub fn should_save(self) -> bool {
        !matches!(self, Manner::Cut { .. } | Manner::Misnamed)
    }
}

/// The three forms of a `Range` header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Span {
    Between(u64, u64),
    From(u64),
    Last(u64),
}

impl Request {
    /// The bytes of the blob that a read asks for.
    pub fn bytes_of(self, size: u64) -> Range<u64> {
        match self {
            Request::Range(Span::Between(first, last)) => first..size.min(last + 1),
            Request::Range(Span::From(first)) => first..size,
            Request::Range(Span::Last(count)) => size.saturating_sub(count)..size,
            _ => 0..size,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub gateway: String,
    pub began: Moment,
    pub ended: Moment,
    pub answer: Answer,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// `None` if no answer came.
    pub status: Option<u16>,
    pub retry_after: bool,
    pub content_type: Option<String>,
    pub content_length: Option<u64>,
    pub content_range: Option<String>,
    /// How many of the blob's bytes came, and the first that differed from what was uploaded.
    pub received: u64,
    pub first_wrong: Option<u64>,
    /// The ID and size in an upload's answer, and those in the certificate.
    pub saved: Option<(String, u64)>,
    pub certified: Option<(String, u64)>,
    /// The body of a refusal.
    pub detail: Option<String>,
    /// Why the exchange broke off, if it did.
    pub broken: Option<String>,
}

impl Answer {
    pub fn is_success(&self) -> bool {
        matches!(self.status, Some(200..300)) && self.broken.is_none()
    }

    pub fn is_retryable(&self) -> bool {
        self.status == Some(503) || self.broken.is_some()
    }
}

impl Operation {
    pub fn last(&self) -> &Attempt {
        self.attempts.last().expect("an operation is tried at least once")
    }

    pub fn succeeded(&self) -> bool {
        self.last().answer.is_success()
    }
}

/// One request about a name, or about a hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deed {
    pub place: String,
    pub began: Moment,
    pub ended: Moment,
    pub act: Act,
}

/// A blob is known by its size. `None` is no blob, which a deletion writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    Wrote(Option<u64>),
    /// It got no answer, or was told to try later, so it may take effect at any time or never.
    MayWrite(Option<u64>),
    Saw(Option<u64>),
    WrongBytes,
    Refused(String),
}

/// One answer of `shardtide status`, which was true at some time between `asked` and `answered`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub asked: Moment,
    pub answered: Moment,
    pub epoch: u64,
    pub changing: bool,
    pub bound_seconds: Option<f64>,
    /// Only those that differ from the sample before.
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub state: String,
    pub shards: usize,
}

impl Node {
    pub fn is_retired(&self) -> bool {
        self.state == "retired"
    }
}

/// It lasts until its process is next [`Event::Healed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub at: Moment,
    pub name: String,
    pub role: Role,
    /// Its URL, if it is a gateway.
    pub gateway: Option<String>,
    pub kind: Kind,
    /// The stage that it was aimed at, and whether a change was in fact running.
    pub stage: Stage,
    pub changing: bool,
}

/// Keeps events in order, and writes each out as a line of JSON at once, in case the run is cut.
pub struct Recorder(Mutex<(Vec<Event>, Option<File>)>);

impl Recorder {
    pub fn new(path: Option<&Path>) -> Result<Recorder> {
        let create =
            |path| File::create(path).with_context(|| format!("can't create {:?}", path as &Path));
        Ok(Recorder(Mutex::new((vec![], path.map(create).transpose()?))))
    }

    pub fn record(&self, event: Event) {
        let (events, file) = &mut *self.0.lock();
        if let Some(file) = file {
            let line = serde_json::to_string(&event).expect("plain data") + "\n";
            file.write_all(line.as_bytes()).expect("a history with gaps would prove nothing");
        }
        events.push(event);
    }

    pub fn events(&self) -> Vec<Event> {
        self.0.lock().0.clone()
    }
}

pub fn read(path: &Path) -> Result<Vec<Event>> {
    let text = fs::read_to_string(path).with_context(|| format!("can't read {path:?}"))?;
    let parse = |(line, number)| {
        serde_json::from_str(line).with_context(|| format!("{}:{number}", path.display()))
    };
    text.lines().zip(1..).map(parse).collect()
}

pub fn operations(events: &[Event]) -> impl Iterator<Item = &Operation> {
    events.iter().filter_map(|e| if let Event::Operation(it) = e { Some(it) } else { None })
}

pub fn deeds(events: &[Event]) -> impl Iterator<Item = &Deed> {
    events.iter().filter_map(|e| if let Event::Deed(it) = e { Some(it) } else { None })
}

pub fn samples(events: &[Event]) -> impl Iterator<Item = &Sample> {
    events.iter().filter_map(|e| if let Event::Status(it) = e { Some(it) } else { None })
}

pub fn faults(events: &[Event]) -> impl Iterator<Item = &Fault> {
    events.iter().filter_map(|e| if let Event::Fault(it) = e { Some(it) } else { None })
}
