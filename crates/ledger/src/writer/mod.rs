//! A process that writes to SQLite for a coordinator, and stands in for PostgreSQL's server.
//!
//! SQLite's lock is the kernel's, and nobody can take it from a process that lives. So a coordinator
//! never holds it. Its writer does, and ends the transaction if the coordinator falls silent. A
//! writer has no state and no callers, so one that is frozen itself can be [ended](holder) too.
//!
//! This is the coordinator's end. It sends the ledger's path, and then one statement at a time.

mod holder;
mod log;
mod messages;
mod serve;

use std::{
    io,
    os::{fd::OwnedFd, unix::process::CommandExt},
    process::Stdio,
    sync::OnceLock,
};

use futures::{Stream, TryStreamExt, stream};
use messages::{Answer, Channel, Statement};
pub use serve::serve_as_writer;
use sqlx::{
    Any, Either, Error, Execute,
    any::{AnyQueryResult, AnyRow},
};
use tokio::process::{Child, Command};

use crate::connection::Reply;

static ARGUMENTS: OnceLock<&[&str]> = OnceLock::new();

/// Says with which arguments this program calls [`serve_as_writer`]. Without that, as in a test, a
/// process does its own writing.
pub fn start_writers_with(arguments: &'static [&'static str]) {
    ARGUMENTS.get_or_init(|| arguments);
}

#[derive(Debug)]
pub struct Writer {
    /// If this is dropped, the process finishes its statement, rolls back what is open, and ends. It
    /// isn't killed: a checkpoint that outlasts a transaction would be begun again by every commit.
    process: Child,
    channel: Channel,
    /// The last statement's answers have not all been read.
    is_busy: bool,
}

impl Writer {
    pub async fn start(path: &str) -> Result<Option<Writer>, Error> {
        let Some(arguments) = ARGUMENTS.get() else { return Ok(None) };
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        // This very program, even if an upgrade has replaced its file. It has a process group of its
        // own, since that is what a terminal stops.
        let mut command = std::process::Command::new("/proc/self/exe");
        command.arg0("shardtide").args(*arguments).process_group(0);
        command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
        let process = Command::from(command).spawn()?;
        let mut writer = Writer { process, channel: Channel::new(ours)?, is_busy: true };
        writer.channel.send(&path).await?;
        writer.next_reply().await?;
        Ok(Some(writer))
    }

    /// Has it close the database, and waits until it has ended.
    pub async fn close(self) {
        let Writer { mut process, channel, .. } = self;
        drop(channel);
        process.wait().await.ok();
    }

    pub fn fetch_many<'e, 'q: 'e>(
        &'e mut self,
        query: impl Execute<'q, Any> + 'q,
    ) -> impl Stream<Item = Reply> + Send + 'e {
        let sent = async move {
            if std::mem::replace(&mut self.is_busy, true) {
                return Err(Error::Protocol("the last statement was abandoned".into()));
            }
            self.channel.send(&Statement::of(query)?).await?;
            let next = |this: &'e mut Writer| async move {
                Ok(this.next_reply().await?.map(|reply| (reply, this)))
            };
            Ok(stream::try_unfold(self, next))
        };
        stream::once(sent).try_flatten()
    }

    /// `None` after the last.
    async fn next_reply(&mut self) -> Result<Option<Either<AnyQueryResult, AnyRow>>, Error> {
        let answer = self.channel.receive().await?;
        self.is_busy = !matches!(answer, Answer::End(_));
        match answer {
            Answer::Row(values) => Ok(Some(Either::Right(messages::row(values)))),
            Answer::Done => Ok(Some(Either::Left(Default::default()))),
            Answer::End(Ok(())) => Ok(None),
            Answer::End(Err(why)) => Err(io::Error::other(why).into()),
        }
    }
}
