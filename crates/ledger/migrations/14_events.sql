-- Restoring a dump from before this migration leaves the table behind.
DROP TABLE IF EXISTS events;

-- Who did what. Each is in a row of `edits` too, which expires far sooner.
CREATE TABLE events (
    id     BYTEA PRIMARY KEY, -- that row's ID, and the event's index in it
    actor  BYTEA,             -- a token's name
    bucket BYTEA,
    path   BYTEA,             -- bucket, '/', key
    at_ms  BIGINT NOT NULL,
    body   BYTEA  NOT NULL
);
CREATE INDEX events_by_actor ON events (actor, id);
CREATE INDEX events_by_bucket ON events (bucket, id) WHERE bucket IS NOT NULL;
