//! Telling the coordinators about this process, and learning from them which others there are.

use std::{collections::BTreeSet, fs, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use protocol::{
    processes::{Register, Registered, Service},
    upgrade::Mismatch,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use wire::{AnyOf, Network};

const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// `host` stands in for an address of 0.0.0.0.
pub fn registration(
    service: Service,
    name: &str,
    host: &str,
    metrics: Option<SocketAddr>,
) -> Register {
    Register {
        service,
        name: name.into(),
        version: crate::VERSION.into(),
        metrics: metrics.map(|address| super::reachable(address, host)),
        ledger_metrics: vec![],
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Known {
    /// What was learned counts only while the operator gives the same. So a process that is pointed
    /// at another ledger's coordinators doesn't go back to the old ones.
    given: Vec<String>,
    learned: BTreeSet<String>,
}

pub struct Discovery {
    known: Known,
    file: Option<PathBuf>,
}

impl Discovery {
    pub fn load(given: Vec<String>, file: Option<PathBuf>) -> Discovery {
        let saved = || serde_json::from_slice(&fs::read(file.as_ref()?).ok()?).ok();
        let saved = saved().filter(|it: &Known| it.given == given);
        Discovery { known: saved.unwrap_or(Known { given, learned: BTreeSet::new() }), file }
    }

    pub fn addresses(&self) -> Vec<String> {
        self.known.given.iter().chain(&self.known.learned).cloned().collect()
    }

    /// Keeps `coordinators` current, for ever.
    pub async fn run(mut self, network: Network, coordinators: AnyOf, call: Register) {
        let mut saved = self.known.clone();
        loop {
            let ask = async |address: String| {
                let peer = network.peer(&address).expecting(None);
                let answer = timeout(ANSWER_WITHIN, peer.call(&call)).await.ok()?;
                if let Err(why) = &answer
                    && why.to_string().contains(Mismatch::REFUSED)
                {
                    tracing::error!("{why}");
                }
                Some((address, answer.ok()?))
            };
            let answers = join_all(self.addresses().into_iter().map(ask)).await;
            let answers = Vec::from_iter(answers.into_iter().flatten());
            self.known.learn(&answers);
            // A call may wait seconds for each coordinator that has gone, so those are left out
            // while there are enough others.
            let answering = Vec::from_iter(answers.iter().map(|it| it.0.clone()));
            let are_enough = answering.len() > 1 && !self.known.learned.is_empty();
            coordinators.replace(&if are_enough { answering } else { self.addresses() });
            if self.known != saved {
                match self.save().await {
                    Ok(()) => saved = self.known.clone(),
                    Err(why) => {
                        tracing::warn!("a restart will forget the new coordinators: {why:#}")
                    }
                }
            }
            let pause = answers.iter().map(|it| it.1.again_after).min().unwrap_or(RETRY_AFTER);
            sleep(pause.mul_f64(rand::random_range(0.75..1.0))).await;
        }
    }

    async fn save(&self) -> Result<()> {
        let Some(file) = self.file.clone() else { return Ok(()) };
        let text = serde_json::to_string(&self.known)?;
        let write = move || {
            fs::create_dir_all(file.with_file_name(""))?;
            crate::machine::files::replace(&file, text)
        };
        tokio::task::spawn_blocking(write).await??;
        tracing::info!("the coordinators are {}", self.addresses().join(", "));
        Ok(())
    }
}

impl Known {
    fn learn(&mut self, answers: &[(String, Registered)]) {
        let mut listed =
            BTreeSet::from_iter(answers.iter().flat_map(|it| it.1.coordinators.clone()));
        // One that has just started knows of none.
        if listed.is_empty() {
            return;
        }
        // The operator may know a coordinator by another name than it gives itself.
        for (_, answer) in answers.iter().filter(|it| self.given.contains(&it.0)) {
            listed.retain(|it| Some(it) != answer.address.as_ref());
        }
        listed.retain(|it| !self.given.contains(it));
        let is_confirmed = |it: &String| answers.iter().any(|(_, by)| by.confirmed.contains(it));
        listed.retain(|it| self.learned.contains(it) || is_confirmed(it));
        self.learned = listed;
    }
}
