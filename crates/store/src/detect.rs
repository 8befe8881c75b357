//! Finding out whether a disk seeks.
//!
//! Many virtual flash disks say that they rotate, so those are timed. Reads won't do for that: a
//! new store has nothing to read but what is still in the drive's cache. A synced write to one
//! place takes a rotation. Taking flash for a spindle costs little, and the reverse costs weeks.

use std::{
    fs, io, mem,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    time::Duration,
};

use rustix::fs::{major, minor};
use tokio::time::Instant;

use crate::DiskKind;

/// Under one rotation of the fastest disks.
const QUICK: Duration = Duration::from_millis(3);
/// From 10,000 rpm to 5,400, and some time for the call. A thread that waits for a busy processor
/// often takes a steady 4 ms, so faster disks can't be told from that.
const ROTATION: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(20);
const TRIES: usize = 64;
/// Flash that others keep busy is still quick now and then, and a stall ends.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn detect(dir: &Path) -> DiskKind {
    let (is_rotational, device) = describe(dir).unzip();
    decide(is_rotational, &device.unwrap_or_default(), || time_writes(dir).unwrap_or(false))
}

fn decide(is_rotational: Option<bool>, device: &str, is_quick: impl FnOnce() -> bool) -> DiskKind {
    let is_virtual = ["/virtio", "/vbd-", "/loop"].iter().any(|part| device.contains(part));
    let is_flash = match is_rotational {
        Some(false) => true,
        Some(true) if !is_virtual => false,
        _ => is_quick(),
    };
    if is_flash { DiskKind::Flash } else { DiskKind::Hdd }
}

/// What Linux says, and the device's path under `/sys`. Some file systems name no device.
fn describe(dir: &Path) -> Option<(bool, String)> {
    let id = fs::metadata(dir).ok()?.dev();
    let device = fs::canonicalize(format!("/sys/dev/block/{}:{}", major(id), minor(id))).ok()?;
    // A partition's queue is its disk's.
    let read = |dir: &Path| fs::read_to_string(dir.join("queue/rotational")).ok();
    let flag = device.ancestors().take(2).find_map(read)?;
    Some((flag.trim() == "1", device.to_string_lossy().into_owned()))
}

fn time_writes(dir: &Path) -> io::Result<bool> {
    // Its node is counted as away meanwhile, so only the first start on a hard disk may be slow.
    let is_wal = |it: fs::DirEntry| it.file_name().to_string_lossy().starts_with("wal-");
    let patience = if fs::read_dir(dir)?.flatten().any(is_wal) { Duration::ZERO } else { PATIENCE };
    let path = dir.join("probe");
    let file = fs::File::create(&path)?;
    fs::remove_file(path)?;
    is_ever_quick(patience, || {
        let start = Instant::now();
        // On a full disk there is only the file's length to change.
        file.write_all_at(&[1], 0).or_else(|_| file.set_len(rand::random_range(1..1 << 20)))?;
        file.sync_data()?;
        Ok(start.elapsed())
    })
}

/// One quick write proves nothing: after a late wake-up, a platter has less than a rotation to go.
fn is_ever_quick(
    patience: Duration,
    mut write: impl FnMut() -> io::Result<Duration>,
) -> io::Result<bool> {
    let (mut spent, mut was_quick) = (Duration::ZERO, false);
    loop {
        let mut round = [Duration::ZERO; TRIES];
        for took in &mut round {
            *took = write()?;
            if mem::replace(&mut was_quick, *took < QUICK) && was_quick {
                return Ok(true);
            }
            spent += *took;
        }
        if spent >= patience || rotates(round) {
            return Ok(false);
        }
    }
}

/// A spindle takes the same time for most writes. A stall, or a wait for the processor, doesn't.
fn rotates(mut round: [Duration; TRIES]) -> bool {
    round.sort();
    let (fast, usual) = (round[TRIES / 10], round[TRIES / 2]);
    ROTATION.contains(&fast) && usual < fast * 3 / 2
}

#[cfg(test)]
mod tests {
    use super::{DiskKind::*, *};

    /// The verdict and its seconds, if each write takes so many ms, given its number and the time.
    fn timed(patience: Duration, took: impl Fn(u64, f64) -> f64) -> (bool, u64) {
        let (mut nth, mut spent) = (0, Duration::ZERO);
        let is_quick = is_ever_quick(patience, || {
            let took = Duration::from_secs_f64(took(nth, spent.as_secs_f64()) / 1e3);
            (nth, spent) = (nth + 1, spent + took);
            Ok(took)
        });
        (is_quick.unwrap(), spent.as_secs())
    }

    #[test]
    fn flash_is_known_though_the_machine_stalls_at_first() {
        let busy_processor = |_, at| if at < 5.0 { 4.0 } else { 0.2 };
        let busy_disk = |nth, at| if at < 8.0 { (4 + nth * 37 % 90) as f64 } else { 0.2 };
        assert!(timed(PATIENCE, busy_processor).0 && timed(PATIENCE, busy_disk).0);
    }

    #[test]
    fn a_hard_disk_is_known_within_a_second_though_the_processor_is_busy() {
        for rotation in [6.0, 8.3, 11.1] {
            assert_eq!(timed(PATIENCE, |_, _| rotation), (false, 0));
            let late = rotation - 1.0;
            let woken_late = |nth, _| match nth % 16 {
                0 => rotation + late,
                1 => rotation - late,
                _ => rotation,
            };
            assert_eq!(timed(PATIENCE, woken_late), (false, 0));
        }
    }

    #[test]
    fn a_disk_that_stays_slow_is_waited_for_only_so_long() {
        assert_eq!(timed(PATIENCE, |_, _| 4.0), (false, 10));
        assert_eq!(timed(Duration::ZERO, |_, _| 4.0), (false, 0));
    }

    #[test]
    fn only_virtual_and_unknown_devices_are_timed() {
        let (sata, virtio) = ("/sys/devices/pci0/ata1/block/sda", "/sys/devices/virtio1/block/vda");
        for (is_rotational, device, is_quick, kind) in [
            (Some(true), sata, true, Hdd),
            (Some(false), sata, false, Flash),
            (Some(true), virtio, true, Flash),
            (Some(true), virtio, false, Hdd),
            (None, "", true, Flash),
            (None, "", false, Hdd),
        ] {
            assert_eq!(decide(is_rotational, device, || is_quick), kind, "{device}");
        }
    }
}
