-- Restoring a dump from before this migration leaves the tables behind.
DROP TABLE IF EXISTS kept_versions;
DROP TABLE IF EXISTS bucket_settings;
DROP TABLE IF EXISTS found_versions;

-- Noncurrent versions and delete markers: all of a key's versions but the one in `objects`.
CREATE TABLE kept_versions (
    path       BYTEA PRIMARY KEY, -- name, NUL, the version's ID inverted, so that the newest is first
    name       BYTEA  NOT NULL,   -- bucket, '/', key
    is_null    BIGINT NOT NULL,
    blob       BYTEA,             -- NULL for a delete marker
    body       BYTEA  NOT NULL,
    attributes BYTEA  NOT NULL,
    since_ms   BIGINT NOT NULL    -- when it became noncurrent
);
CREATE INDEX kept_versions_by_blob ON kept_versions (blob);
CREATE INDEX kept_null_versions ON kept_versions (name) WHERE is_null = 1;

-- They outlast their bucket by its grace, and so come back with it.
CREATE TABLE bucket_settings (
    bucket     BYTEA  NOT NULL,
    setting    TEXT   NOT NULL,
    created_ns BIGINT NOT NULL, -- the bucket's date, which tells it from others of its name
    body       BYTEA  NOT NULL,
    PRIMARY KEY (bucket, setting)
);

-- While a rebuild is under way: the versions that each key in `found_names` will have.
CREATE TABLE found_versions (
    path    BYTEA PRIMARY KEY,
    name    BYTEA  NOT NULL,
    is_null BIGINT NOT NULL,
    blob    BYTEA
);
CREATE INDEX found_versions_by_blob ON found_versions (blob);
CREATE INDEX found_null_versions ON found_versions (name) WHERE is_null = 1;
