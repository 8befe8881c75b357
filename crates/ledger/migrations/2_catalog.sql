CREATE INDEX holds_by_holder ON holds (holder, blob);

-- Blobs that have no hold and no name.
CREATE TABLE deletions (
    blob     BYTEA PRIMARY KEY,
    since_ms BIGINT -- when its grace began; NULL once it has gone, which is remembered for ever
);
CREATE INDEX deletions_pending ON deletions (since_ms) WHERE since_ms IS NOT NULL;

CREATE TABLE buckets (
    name BYTEA PRIMARY KEY,
    body BYTEA NOT NULL
);

-- Paths are bytes, so that both databases sort them as S3 does.
CREATE TABLE objects (
    path       BYTEA PRIMARY KEY, -- bucket, '/', key
    blob       BYTEA NOT NULL,
    body       BYTEA NOT NULL,
    attributes BYTEA NOT NULL
);
CREATE INDEX objects_by_blob ON objects (blob);

-- Uploads that come in parts. Each owns the stripes of all its parts.
CREATE TABLE multiparts (
    id         BYTEA PRIMARY KEY,
    path       BYTEA,           -- bucket, '/', key, NUL, id; NULL if it isn't listed
    touched_ms BIGINT NOT NULL, -- when its last part came; -1 once its bucket has been deleted
    body       BYTEA  NOT NULL,
    stripes    BIGINT NOT NULL  -- how many it owns
);
CREATE INDEX multiparts_by_path ON multiparts (path);
CREATE INDEX multiparts_by_age ON multiparts (touched_ms);

CREATE TABLE parts (
    multipart BYTEA  NOT NULL,
    number    BIGINT NOT NULL,
    body      BYTEA  NOT NULL,
    PRIMARY KEY (multipart, number)
);

-- The answers to recent edits, for those that are repeated.
CREATE TABLE idempotency_keys (
    id     BYTEA PRIMARY KEY,
    at_ms  BIGINT NOT NULL,
    answer BYTEA  NOT NULL
);
CREATE INDEX idempotency_keys_by_age ON idempotency_keys (at_ms);
