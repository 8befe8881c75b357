//! Which drive a folder is on, so that an operator pulls the right one.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use protocol::fleet::Drive;
use rustix::fs::{major, minor};

/// Of volumes upon volumes, such as LUKS on LVM.
const MOST_LAYERS: usize = 8;

/// `None` for a file system that names no device.
pub fn drive_of(dir: &Path) -> Option<Drive> {
    let id = fs::metadata(dir).ok()?.dev();
    under(fs::canonicalize(format!("/sys/dev/block/{}:{}", major(id), minor(id))).ok()?)
}

/// Takes a device's folder in `/sys`. A volume on several drives has no serial number.
fn under(mut device: PathBuf) -> Option<Drive> {
    for _ in 0..MOST_LAYERS {
        if device.join("partition").exists() {
            device.pop();
        }
        let below = fs::read_dir(device.join("slaves")).into_iter().flatten().flatten();
        let [only] = &Vec::from_iter(below)[..] else { break };
        device = fs::canonicalize(only.path()).ok()?;
    }
    // Those of virtio, of NVMe, and of SCSI and SATA, whose page has a head of four bytes.
    let places = [("serial", 0), ("device/serial", 0), ("device/vpd_pg80", 4)];
    let serial = places.into_iter().find_map(|(name, head)| {
        let text =
            String::from_utf8_lossy(fs::read(device.join(name)).ok()?.get(head..)?).into_owned();
        Some(text.trim_matches(|it: char| !it.is_ascii_graphic()).to_owned())
            .filter(|it| !it.is_empty())
    });
    Some(Drive { device: device.file_name()?.to_string_lossy().into(), serial }.tamed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_or_a_partition_gives_the_drive_that_it_is_on() {
        let sys = tempfile::tempdir().unwrap();
        let at = |path: &str| {
            let path = sys.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            path
        };
        fs::write(at("sda/device/vpd_pg80"), b"\0\x80\0\x30     WD-4711\0").unwrap();
        fs::write(at("sda/sda1/partition"), "1\n").unwrap();
        fs::write(at("nvme0n1/device/serial"), "S64\x1b[2J  \n").unwrap();
        for (volume, below) in
            [("dm-0", "sda/sda1"), ("dm-1", "dm-0"), ("md0", "sda"), ("md0", "nvme0n1")]
        {
            std::os::unix::fs::symlink(at(below), at(&format!("{volume}/slaves/{}", below.len())))
                .unwrap();
        }
        let found =
            ["sda/sda1", "dm-1", "nvme0n1", "md0"].map(|it| under(at(it)).unwrap().to_string());
        assert_eq!(found, ["sda WD-4711", "sda WD-4711", "nvme0n1 S64?[2J", "md0"]);
    }
}
