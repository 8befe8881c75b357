-- Restoring a dump from before this migration leaves the tables behind.
DROP TABLE IF EXISTS versions;
DROP TABLE IF EXISTS deleted_buckets;

-- The values that names have had. They are apart from `objects`, so that no listing steps over them.
CREATE TABLE versions (
    id         BYTEA PRIMARY KEY, -- bucket, '/', key, NUL, the version's ID
    blob       BYTEA,
    body       BYTEA NOT NULL,
    attributes BYTEA NOT NULL,
    removal    BYTEA NOT NULL,    -- who took its name, when, and how
    hidden_ms  BIGINT             -- when its grace began
);
CREATE INDEX versions_by_age ON versions (hidden_ms) WHERE hidden_ms IS NOT NULL;

-- Of each name, the last that was deleted within the grace period.
CREATE TABLE deleted_buckets (
    name      BYTEA PRIMARY KEY,
    removal   BYTEA  NOT NULL,
    hidden_ms BIGINT NOT NULL
);
CREATE INDEX deleted_buckets_by_age ON deleted_buckets (hidden_ms);
