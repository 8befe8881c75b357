//! What the kernel's scheduler has done with the processors.

use std::{fs, io};

use nix::libc;
use rustix::thread::sched_getaffinity;

/// How the processors that this thread may run on have spent their time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ProcessorTicks {
    idle: u64,
    all: u64,
}

impl ProcessorTicks {
    pub fn read() -> io::Result<ProcessorTicks> {
        let allowed = sched_getaffinity(None)?;
        Ok(ProcessorTicks::parse(&fs::read_to_string("/proc/stat")?, |cpu| allowed.is_set(cpu)))
    }

    fn parse(stat: &str, is_allowed: impl Fn(usize) -> bool) -> ProcessorTicks {
        let mut sum = ProcessorTicks::default();
        for (cpu, counts) in stat.lines().map_while(|it| it.strip_prefix("cpu")?.split_once(' ')) {
            if cpu.parse().is_ok_and(&is_allowed) {
                // The fourth and fifth are idle and iowait. Those after the eighth count time twice.
                for (nth, ticks) in
                    counts.split(' ').take(8).flat_map(str::parse::<u64>).enumerate()
                {
                    sum.all += ticks;
                    sum.idle += if matches!(nth, 3 | 4) { ticks } else { 0 };
                }
            }
        }
        sum
    }

    /// Not a number if there has been no tick.
    pub fn idle_part_since(self, earlier: ProcessorTicks) -> f64 {
        self.idle.saturating_sub(earlier.idle) as f64 / self.all.saturating_sub(earlier.all) as f64
    }
}

/// Under `SCHED_BATCH` this thread keeps its weight, but interrupts no other when it wakes.
#[allow(unsafe_code)]
pub fn set_batch_policy(is_batch: bool) {
    let policy = if is_batch { libc::SCHED_BATCH } else { libc::SCHED_OTHER };
    // SAFETY: the parameter is integers only, all of which must be zero for these policies.
    unsafe { libc::sched_setscheduler(0, policy, &std::mem::zeroed()) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_processors_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 0 0 0 500 0 0 0 0 0 0\n\
                    cpu1 1 2 3 4 5 6 7 8 9 10\nintr 1 2 3\n";
        assert_eq!(
            ProcessorTicks::parse(stat, |cpu| cpu == 1),
            ProcessorTicks { idle: 9, all: 36 }
        );
    }
}
