#![no_main]

mod corpus;

libfuzzer_sys::fuzz_target!(
    init: corpus::plant("parsers", fuzz::Rig::start().seeds()),
    |bytes: &[u8]| fuzz::parse(bytes)
);
