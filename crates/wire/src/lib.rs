//! Calls between processes, as frames over TLS.
