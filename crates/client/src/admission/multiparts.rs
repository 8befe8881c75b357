//! What the parts of one upload share while any of them is at the gateway.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use protocol::MultipartId;
use telemetry::RequestContext;
use tokio::{sync::OnceCell, time::Instant};
use tokio_util::sync::CancellationToken;

use super::{Admission, LONG_WAIT, Token, Transfer, guests::Pass};

#[derive(Clone, Default)]
pub struct Multiparts(Arc<Mutex<BTreeMap<(Token, MultipartId), Shared>>>);

#[derive(Default)]
struct Shared {
    pass: Arc<OnceCell<Pass>>,
    /// The requests under way: each one's part, when it came, and what tells it of a retry.
    tries: Vec<(u32, Instant, Arc<CancellationToken>)>,
}

/// One request to save a part.
pub struct PartTry {
    admission: Admission,
    request: Option<RequestContext>,
    key: (Token, MultipartId),
    pub number: u32,
    pub came: Instant,
    /// The door lets in an upload, and not a part. A client sends its first ten at once, and gives up
    /// on all of them if one keeps being refused.
    pub pass: Arc<OnceCell<Pass>>,
    /// The part has come again. The client's hang-up lies behind the bytes in the sockets' buffers,
    /// so without this all of those would be saved first, for nobody.
    pub retried: Arc<CancellationToken>,
}

impl PartTry {
    pub fn new(admission: &Admission, token: Token, id: MultipartId, number: u32) -> PartTry {
        let mut all = admission.multiparts.0.lock();
        let Shared { pass, tries } = all.entry((token, id)).or_default();
        let earlier = tries.iter().filter(|it| it.0 == number && it.1.elapsed() >= LONG_WAIT);
        earlier.for_each(|(.., retried)| retried.cancel());
        let (came, retried) = (Instant::now(), Arc::new(CancellationToken::new()));
        tries.push((number, came, retried.clone()));
        let (admission, request) = (admission.clone(), RequestContext::current());
        PartTry { admission, request, key: (token, id), number, came, pass: pass.clone(), retried }
    }
}

#[cfg(test)]
impl Multiparts {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl Drop for PartTry {
    fn drop(&mut self) {
        let waited = self.came.elapsed();
        if waited >= LONG_WAIT && self.request.as_ref().is_some_and(RequestContext::has_hung_up) {
            self.admission.queues.lock()[Transfer::Upload as usize].note_giving_up(waited);
        }
        let mut all = self.admission.multiparts.0.lock();
        let tries = &mut all.get_mut(&self.key).expect("it has entered").tries;
        tries.retain(|(.., retried)| !Arc::ptr_eq(retried, &self.retried));
        if tries.is_empty() {
            all.remove(&self.key);
        }
    }
}
