//! The garbage collector's file. Losing it only makes garbage wait longer, so there is one copy.

use std::io;

use bytes::Bytes;
use protocol::Purpose;

use crate::{Cache, Shared, data_dir::Name, frame};

pub fn load(Shared { data_dir, .. }: &Shared) -> Option<Bytes> {
    let size = data_dir.open(Name::Condemned).ok()??.size().ok()?;
    let bytes = data_dir.read(Name::Condemned, 0..size, Cache::Bypass, Purpose::Control).ok()?;
    let (body, checksum) = bytes.split_last_chunk()?;
    (frame::checksum(body).to_le_bytes() == *checksum).then(|| bytes.slice_ref(body))
}

pub fn save(Shared { data_dir, limits, .. }: &Shared, body: Option<&[u8]>) -> io::Result<()> {
    data_dir.delete(Name::Condemned)?;
    if let Some(body) = body {
        let bytes = [body, &frame::checksum(body).to_le_bytes()].concat();
        let file = data_dir.create(Name::Condemned)?;
        // It may be tens of MB, and an upload is to wait behind no more than a step.
        for (offset, part) in (0..).step_by(limits.step_bytes).zip(bytes.chunks(limits.step_bytes))
        {
            let write = || file.write(offset, &[part]).and_then(|()| file.sync());
            data_dir.gate.write(Purpose::Control, part.len(), write)?;
        }
    }
    data_dir.disk.sync_names()
}
