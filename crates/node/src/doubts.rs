//! Having the store look again at what it doubts or has set aside. A disk whose reads have lied may
//! well be sound by now, and if every node's has, nothing else brings those stripes back.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use crate::{Node, serve::unblock};

/// The store has its own, longer pauses for each thing.
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Node {
    /// Never returns. It doesn't wait for the node to join, since a rebuild of the ledger needs it too.
    pub(crate) async fn look_again_at_doubts(&self) {
        let has_ended = Arc::new(AtomicBool::new(false));
        scopeguard::defer! { has_ended.store(true, Relaxed) }
        loop {
            let free_after =
                Some(self.state.lock()).filter(|it| it.may_delete()).map(|it| it.delete_after);
            if self.store.should_look_again(free_after) {
                let (store, has_ended) = (self.store.clone(), has_ended.clone());
                let look = move || store.look_again(free_after, &|| has_ended.load(Relaxed));
                if unblock(look).await == Ok(true) {
                    self.work_found.notify_one();
                }
            }
            host::sleep_roughly(ASK_EVERY).await;
        }
    }
}
