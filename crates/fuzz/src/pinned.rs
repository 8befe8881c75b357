//! Every call and every reply.

use pins::{Pins, name_of};
use protocol::{Call, ClusterVersion, RpcError};

/// The file names the version, since two programs of one version take each other's messages to be
/// just like their own.
#[test]
fn messages_are_as_pinned() {
    let mut pins = Pins::default();
    pins.add::<ClusterVersion>(&format!("version {}", ClusterVersion::newest()));
    pins.add::<Result<(), RpcError>>("refusal");
    macro_rules! pin {
        ($($role:ident: $($call:ty),*;)*) => {$($(
            let name = format!("{} {} {}", stringify!($role), <$call as Call>::KIND, name_of::<$call>());
            pins.add::<$call>(&name);
            pins.add::<<$call as Call>::Reply>(&format!("{name}, reply"));
        )*)*};
    }
    crate::each_call!(pin);
    pins.check("messages");
}
