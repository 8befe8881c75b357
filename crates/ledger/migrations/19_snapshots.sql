-- Restoring a dump from before this migration leaves the tables behind.
DROP TABLE IF EXISTS snapshots;
DROP TABLE IF EXISTS snapshot_pieces;

-- The two newest snapshots of the catalog.
CREATE TABLE snapshots (
    id       BYTEA PRIMARY KEY,
    from_row BYTEA NOT NULL, -- it has every edit up to this row of `edits`
    body     BYTEA NOT NULL
);

-- Their pieces, those of the one that is being taken, and any that are yet to be freed.
CREATE TABLE snapshot_pieces (
    id       BYTEA PRIMARY KEY,
    snapshot BYTEA NOT NULL,
    body     BYTEA NOT NULL
);
CREATE INDEX pieces_by_snapshot ON snapshot_pieces (snapshot);
