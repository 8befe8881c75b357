//! Which handler answers which call.

use std::{
    any::type_name,
    collections::BTreeMap,
    panic::AssertUnwindSafe,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use protocol::{Call, ClusterId, Party, RpcError, upgrade::VersionRange};

use crate::{
    ForNodes,
    frame::{Incoming, Outgoing},
    head::Encoding,
};

type Handler = Box<
    dyn Fn(Incoming, &Party, Encoding) -> BoxFuture<'static, Result<Outgoing, RpcError>>
        + Send
        + Sync,
>;

struct Route {
    name: String,
    served: Arc<AtomicU64>,
    handler: Handler,
}

type Guard = Arc<dyn Fn(&[u8], &Party) -> Result<(), RpcError> + Send + Sync>;

/// The calls that a process answers.
#[derive(Clone)]
pub struct Router {
    handlers: Arc<BTreeMap<u16, Route>>,
    guard: Option<Guard>,
    pub(crate) cluster: Option<Arc<dyn Fn() -> Option<ClusterId> + Send + Sync>>,
    pub(crate) versions: Option<Arc<dyn Fn() -> VersionRange + Send + Sync>>,
    pub(crate) background: Option<host::Runtime>,
    pub(crate) relayed: &'static [u16],
    pub(crate) brief: &'static [u16],
    pub(crate) cached: &'static [u16],
    pub(crate) urgent: &'static [u16],
    pub(crate) for_nodes: ForNodes,
}

/// A [`Router`] in the making, whose handlers share a state.
pub struct Routes<S> {
    state: Arc<S>,
    handlers: BTreeMap<u16, Route>,
}

impl Router {
    #[expect(clippy::new_ret_no_self, reason = "the state's type is erased only at the end")]
    pub fn new<S: Send + Sync + 'static>(state: Arc<S>) -> Routes<S> {
        Routes { state, handlers: BTreeMap::new() }
    }

    /// Where to serve callers on a [`Network::background`](crate::Network::background): their
    /// handshakes and frames as well as their handlers.
    pub fn background(self, runtime: host::Runtime) -> Router {
        Router { background: Some(runtime), ..self }
    }

    /// The kinds of call whose handlers wait for calls to servers like this one. They get a budget
    /// of their own, so that they can't use up what those calls need. For the same reason they must
    /// be made on [separate](crate::Network::separate) connections.
    pub fn relayed(self, kinds: &'static [u16]) -> Router {
        Router { relayed: kinds, ..self }
    }

    /// The kinds of call that are often answered from memory, in microseconds. Their handlers begin
    /// in their connection's task, and get one of their own only if they have to wait. None may call the
    /// file system there, even for what is cached, since a slow one would stop the connection's beats.
    pub fn brief(self, kinds: &'static [u16]) -> Router {
        Router { brief: kinds, ..self }
    }

    /// The kinds that are often answered from the page cache. One counts as [brief](Router::brief)
    /// where a task of its own would hold up as much: on a single thread, with no other call under way.
    pub fn cached(self, kinds: &'static [u16]) -> Router {
        Router { cached: kinds, ..self }
    }

    /// A connection that begins with one of these kinds [wakes](host::wake_for) a server that is letting
    /// other calls gather. So they need [separate](crate::Network::separate) connections.
    pub fn urgent(self, kinds: &'static [u16]) -> Router {
        Router { urgent: kinds, ..self }
    }

    /// Without this, every call takes the join secret.
    pub fn open_to(self, for_nodes: ForNodes) -> Router {
        Router { for_nodes, ..self }
    }

    /// Answers no caller that [acts for](crate::Network::act_for) another cluster than this gives.
    /// It closes the connection, so that one which has changed its cluster since says so.
    pub fn only_for(
        self,
        cluster: impl Fn() -> Option<ClusterId> + Send + Sync + 'static,
    ) -> Router {
        Router { cluster: Some(Arc::new(cluster)), ..self }
    }

    /// Answers only programs that work with one of the versions that the cluster may have. It closes
    /// the connection of any other, which is told why when it dials again.
    pub fn at_versions(
        self,
        versions: impl Fn() -> VersionRange + Send + Sync + 'static,
    ) -> Router {
        Router { versions: Some(Arc::new(versions)), ..self }
    }

    /// Has this judge the body of every call, before its handler does.
    pub fn guarded(
        self,
        guard: impl Fn(&[u8], &Party) -> Result<(), RpcError> + Send + Sync + 'static,
    ) -> Router {
        Router { guard: Some(Arc::new(guard)), ..self }
    }

    pub(crate) fn counters(&self) -> impl Iterator<Item = (String, Arc<AtomicU64>)> {
        self.handlers.values().map(|route| (route.name.clone(), route.served.clone()))
    }

    /// Every call gets an answer, or its caller would wait for ever on a living server.
    pub(crate) async fn answer(
        &self,
        kind: u16,
        call: Result<Incoming, RpcError>,
        caller: &Party,
        encoding: Encoding,
    ) -> Outgoing {
        let handle = async {
            let call = call?;
            self.guard.iter().try_for_each(|guard| guard(&call.body, caller))?;
            let unknown =
                || RpcError::Invalid(format!("this process serves no call of kind {kind}"));
            let route = self.handlers.get(&kind).ok_or_else(unknown)?;
            route.served.fetch_add(1, Relaxed);
            host::note_call();
            (route.handler)(call, caller, encoding).await
        };
        let panicked = |_| Err(RpcError::Unavailable("the call's handler panicked".into()));
        let outcome = AssertUnwindSafe(handle).catch_unwind().await.unwrap_or_else(panicked);
        // An RPC error is encoded the same way whatever the reply's type. One that is too long to
        // send is replaced by the error that says so.
        let refuse = |rpc_error| {
            Outgoing::encoded(encoding.encode(&Err::<(), RpcError>(rpc_error)), Vec::new())
        };
        outcome.or_else(refuse).or_else(refuse).expect("a short RPC error fits in a frame")
    }
}

/// Without its paths, as in `Many<Symbols>`.
fn short_name<C>() -> String {
    type_name::<C>().split_inclusive('<').filter_map(|path| path.rsplit("::").next()).collect()
}

impl<S: Send + Sync + 'static> Routes<S> {
    pub fn call<C, F>(self, handler: impl Fn(Arc<S>, C) -> F + Send + Sync + 'static) -> Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply, RpcError>> + Send + 'static,
    {
        self.exchange(move |state, call, _| handler(state, call).map_ok(|reply| (reply, vec![])))
    }

    /// For a handler that has to know who is calling.
    pub fn call_from<C, F>(
        self,
        handler: impl Fn(Arc<S>, C, Party) -> F + Send + Sync + 'static,
    ) -> Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply, RpcError>> + Send + 'static,
    {
        self.route(move |state, call, _, caller| {
            handler(state, call, caller.clone()).map_ok(|reply| (reply, vec![]))
        })
    }

    pub fn exchange<C, F>(
        self,
        handler: impl Fn(Arc<S>, C, Bytes) -> F + Send + Sync + 'static,
    ) -> Self
    where
        C: Call,
        F: Future<Output = Result<(C::Reply, Vec<Bytes>), RpcError>> + Send + 'static,
    {
        self.route(move |state, call, body, _| handler(state, call, body))
    }

    /// For a handler that has to know who is calling, and takes a body.
    pub fn exchange_from<C, F>(
        self,
        handler: impl Fn(Arc<S>, C, Bytes, Party) -> F + Send + Sync + 'static,
    ) -> Self
    where
        C: Call,
        F: Future<Output = Result<(C::Reply, Vec<Bytes>), RpcError>> + Send + 'static,
    {
        self.route(move |state, call, body, caller| handler(state, call, body, caller.clone()))
    }

    /// # Panics
    ///
    /// If another call has the same kind.
    fn route<C, F>(
        mut self,
        handler: impl Fn(Arc<S>, C, Bytes, &Party) -> F + Send + Sync + 'static,
    ) -> Self
    where
        C: Call,
        F: Future<Output = Result<(C::Reply, Vec<Bytes>), RpcError>> + Send + 'static,
    {
        let state = self.state.clone();
        let erased: Handler = Box::new(move |Incoming { head, body }, caller, encoding| {
            let handling = encoding
                .decode(&head)
                .map(|call| handler(state.clone(), call, body, caller))
                .map_err(|error| RpcError::Invalid(format!("not a {}: {error}", type_name::<C>())));
            Box::pin(async move {
                let (reply, body) = handling?.await?;
                Outgoing::encoded(encoding.encode(&Ok::<_, RpcError>(reply)), body)
            })
        });
        let route = Route { name: short_name::<C>(), served: Arc::default(), handler: erased };
        let taken = self.handlers.insert(C::KIND, route).is_some();
        assert!(!taken, "{} has kind {}, as another call does", type_name::<C>(), C::KIND);
        self
    }

    pub fn build(self) -> Router {
        Router {
            handlers: Arc::new(self.handlers),
            guard: None,
            cluster: None,
            versions: None,
            background: None,
            relayed: &[],
            brief: &[],
            cached: &[],
            urgent: &[],
            for_nodes: ForNodes::default(),
        }
    }
}
