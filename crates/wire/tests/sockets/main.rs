//! Calls over real sockets.

mod calls;
mod faults;
mod members;
mod permissions;
mod rig;
mod versions;
