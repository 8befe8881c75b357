"""What `ALTER SYSTEM` has set stays with its machine, though a rewind or a copy brings the primary's file."""

import os
from pathlib import Path

FILE = "postgresql.auto.conf"


def _kept(data: str) -> Path:
    return Path(f"{data}.settings")


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def keep_own_settings(data: str) -> None:
    """If some are kept already, an earlier try may have replaced the file."""
    own, kept, draft = Path(data, FILE), _kept(data), Path(f"{data}.settings-draft")
    if kept.exists():
        return
    draft.touch(0o600)
    draft.write_bytes(own.read_bytes() if own.exists() else b"")
    _sync(draft)
    draft.rename(kept)
    _sync(kept.parent)


def restore_own_settings(data: str) -> None:
    """For just before PostgreSQL starts."""
    kept = _kept(data)
    if kept.exists():
        kept.rename(Path(data, FILE))
        _sync(Path(data))
