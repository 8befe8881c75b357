#![no_main]

mod corpus;

use std::sync::{LazyLock, Mutex};

use fuzz::Rig;

/// A cluster is started afresh after this many inputs, before strangers have taken it over.
const INPUTS: usize = 20_000;

static RIG: LazyLock<Mutex<(Rig, usize)>> = LazyLock::new(|| Mutex::new((primed(), 0)));

fn primed() -> Rig {
    let rig = Rig::start();
    rig.calls().iter().for_each(|call| drop(rig.offer(call)));
    rig
}

libfuzzer_sys::fuzz_target!(
    init: corpus::plant("calls", RIG.lock().unwrap().0.calls()),
    |bytes: &[u8]| {
        let (rig, inputs) = &mut *RIG.lock().unwrap();
        rig.offer(bytes);
        *inputs += 1;
        if *inputs % INPUTS == 0 {
            rig.assert_sound();
            *rig = primed();
        }
    }
);
