-- Restoring a dump from before this migration leaves the tables behind.
DROP TABLE IF EXISTS usage;
DROP TABLE IF EXISTS hold_charges;
DROP TABLE IF EXISTS upload_charges;

-- The sums of the catalog's rows, as far as the document 'counted' says. Unfinished uploads all count.
CREATE TABLE usage (
    account            BYTEA PRIMARY KEY, -- its kind, and its name
    current_objects    BIGINT NOT NULL,
    current_bytes      BIGINT NOT NULL,
    noncurrent_objects BIGINT NOT NULL,
    noncurrent_bytes   BIGINT NOT NULL,
    hidden_objects     BIGINT NOT NULL,
    hidden_bytes       BIGINT NOT NULL,
    unfinished_objects BIGINT NOT NULL,
    unfinished_bytes   BIGINT NOT NULL
);

-- What a hold is charged, if `holds` and `blobs` don't say. One that is dropped stays for the grace period.
CREATE TABLE hold_charges (
    blob       BYTEA NOT NULL,
    holder     TEXT  NOT NULL,
    body       BYTEA NOT NULL,
    dropped_ms BIGINT,
    PRIMARY KEY (blob, holder)
);
CREATE INDEX hold_charges_by_age ON hold_charges (dropped_ms) WHERE dropped_ms IS NOT NULL;

-- What each upload in parts is charged, from its first part on.
CREATE TABLE upload_charges (
    multipart BYTEA PRIMARY KEY,
    body      BYTEA NOT NULL
);
