-- Restoring a dump from before this migration leaves the table behind.
DROP TABLE IF EXISTS calls;

-- The calls of SDKs that have taken effect in the last week. Unlike `idempotency_keys`, it outlasts a rebuild.
CREATE TABLE calls (
    id    BYTEA PRIMARY KEY,
    at_ms BIGINT NOT NULL -- a week after it took effect
);
CREATE INDEX calls_by_age ON calls (at_ms);
