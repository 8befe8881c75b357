ALTER TABLE blobs ADD COLUMN certified    BIGINT NOT NULL DEFAULT 0; -- a commit number
ALTER TABLE blobs ADD COLUMN certified_ms BIGINT NOT NULL DEFAULT 0; -- since 1970, as is the next
ALTER TABLE blobs ADD COLUMN checked_ms   BIGINT;                    -- by an fsck that named it

-- How far each slice's scrub has got. When any blob was last checked follows from these.
CREATE TABLE scrubs (
    slice      BIGINT PRIMARY KEY, -- volume << 16 | shard
    checked    BIGINT NOT NULL,    -- a commit number
    checked_ms BIGINT NOT NULL,
    body       BYTEA  NOT NULL
);

CREATE TABLE fscks (
    id         BIGINT PRIMARY KEY,
    worker     BIGINT NOT NULL, -- the run of a coordinator that carries it on
    renewed_ms BIGINT,          -- when that last said so; NULL once the job has ended
    body       BYTEA  NOT NULL
);

CREATE TABLE findings (
    id   BIGINT PRIMARY KEY, -- job << 32 | its place in the job's list
    body BYTEA NOT NULL
);
