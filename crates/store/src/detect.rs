//! Finding out whether a disk seeks.
//!
//! Many virtual flash disks say that they rotate, so those are timed. Reads won't do for that: a
//! new store has nothing to read but what is still in the drive's cache. A synced write to one
//! place takes a rotation. Taking flash for a spindle costs little, and the reverse costs weeks.

use std::{
    fs, io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    time::Duration,
};

use rustix::fs::{major, minor};
use tokio::time::Instant;

use crate::DiskKind;

/// Under one rotation of the fastest disks.
const QUICK: Duration = Duration::from_millis(3);
/// Flash that others keep busy is still quick now and then.
const TRIES: usize = 64;

pub fn detect(dir: &Path) -> DiskKind {
    let (is_rotational, device) = describe(dir).unzip();
    decide(is_rotational, &device.unwrap_or_default(), || is_ever_quick(dir).unwrap_or(false))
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

fn is_ever_quick(dir: &Path) -> io::Result<bool> {
    let path = dir.join("probe");
    let file = fs::File::create(&path)?;
    fs::remove_file(path)?;
    for _ in 0..TRIES {
        let start = Instant::now();
        // On a full disk there is only the file's length to change.
        file.write_all_at(&[1], 0).or_else(|_| file.set_len(rand::random_range(1..1 << 20)))?;
        file.sync_data()?;
        if start.elapsed() < QUICK {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::{DiskKind::*, *};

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
