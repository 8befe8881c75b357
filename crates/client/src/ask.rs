//! Reading the catalog for an editor (rule 6).
//!
//! An answer comes from a ledger that has every edit that anybody has been told of. And every edit
//! that it tells of is on the nodes first, even if the gateway that made it has died.

use protocol::{
    catalog::{Answer, Question, QuestionClass},
    edits::{GetUnsaved, Unsaved},
    to_coordinator::Vouched,
};
use tokio::time::Instant;

use crate::{
    Client, Result,
    commit::is_absence,
    high_water_mark::{Commit, is_for_want_of_room},
    lanes::Lane,
    node_marks::{CollectedMarks, MarkQuorum},
    with_retries,
};

impl Client {
    /// An answer that denies anything, or says what a name is, comes from a ledger that the nodes have
    /// vouched for since this call.
    pub async fn ask<T, Q: Question<Reply = Answer<T>>>(&self, question: &Q) -> Result<T> {
        self.through_switchover(|| self.ask_once(question)).await
    }

    async fn ask_once<T, Q: Question<Reply = Answer<T>>>(&self, question: &Q) -> Result<T> {
        let (answer, may_deny) = match Q::CLASS {
            QuestionClass::ById => (self.call(question).await?, false),
            QuestionClass::ByName => self.ask_with_marks(MarkQuorum::ForRead, question).await?,
            QuestionClass::Listing => return self.ask_vouched(question).await,
        };
        if may_deny || !answer.as_ref().is_err_and(is_absence) {
            return Ok(answer?);
        }
        self.ask_vouched(question).await
    }

    /// For an answer that is shown as a list, and so denies all that it leaves out.
    pub async fn ask_vouched<T>(&self, question: &impl Question<Reply = Answer<T>>) -> Result<T> {
        let ask = || self.ask_with_marks(MarkQuorum::ForNotFound, question);
        Ok(self.through_switchover(ask).await?.0?)
    }

    /// Like [`Client::ask`] for an upload, which waits for the ledger if that is away.
    pub async fn ask_with_retries<T>(
        &self,
        question: &impl Question<Reply = Answer<T>>,
    ) -> Result<T> {
        with_retries(|| self.ask(question)).await
    }

    /// Also says whether the answer may be a denial.
    async fn ask_with_marks<Q: Question>(
        &self,
        quorum: MarkQuorum,
        question: &Q,
    ) -> Result<(Q::Reply, bool)> {
        let (lane, shows) = (Lane::of::<Q>(), question.shows());
        if shows.is_none() {
            return self.call_with_fresh_marks(quorum, lane, question).await;
        }
        let CollectedMarks { node_marks, allows_not_found, .. } =
            self.collect_marks(quorum).await?;
        let call = Vouched { node_marks, call: question.clone(), shows };
        if let Some(answer) = self.coordinators.call(lane, &call).await? {
            return Ok((answer, allows_not_found));
        }
        // In the other order, a key that is written all the time could never be read.
        let answer = self.call_with_fresh_marks(quorum, lane, question).await?;
        match self.confirm_every_edit().await {
            // Reads go on while the disks are full. Any other failure may be this gateway's alone, or
            // come from a fence, and the edit may be about to be lost.
            Err(why) if !is_for_want_of_room(&why) => Err(why),
            _ => Ok(answer),
        }
    }

    /// Like [`Client::confirm_every_edit`], but it also attests rows that others have had stored.
    #[crate::boxed]
    pub async fn attest_every_edit(&self) -> Result<()> {
        let asked = Instant::now();
        let unsaved = self.coordinators.call(Lane::Other, &GetUnsaved {}).await?;
        let commit = Commit::new(unsaved.moment.commit_number, asked, Some(unsaved));
        Box::pin(self.confirm_commit_unforked(commit, true)).await
    }

    /// Has the nodes store whatever the ledger has committed so far, for an answer that rests on it.
    #[crate::boxed]
    pub async fn confirm_every_edit(&self) -> Result<()> {
        let asked = Instant::now();
        // With no retry, since a ledger that comes back may have lost what the answer rests on.
        match self.coordinators.call(Lane::Other, &GetUnsaved {}).await? {
            Unsaved { page: None, .. } => Ok(()),
            unsaved => {
                let commit = Commit::new(unsaved.moment.commit_number, asked, Some(unsaved));
                Box::pin(self.confirm_commit_unforked(commit, true)).await
            }
        }
    }
}
