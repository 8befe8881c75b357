//! Slivers on a disk.
