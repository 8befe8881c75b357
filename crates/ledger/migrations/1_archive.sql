-- One row. Every transaction begins by updating it, which puts them all in one order.
CREATE TABLE head (
    commit_number BIGINT NOT NULL, -- rises with each transaction that changes something
    view_commit   BIGINT NOT NULL, -- when the fleet or the tokens last changed
    clock_ms      BIGINT NOT NULL, -- the ledger's own time, which stands still while it is down
    wall_ms       BIGINT NOT NULL, -- the database's time at the last transaction
    blobs         BIGINT NOT NULL,
    bytes         BIGINT NOT NULL,
    restored      BIGINT NOT NULL  -- 1 once somebody has shown a commit number that it lacks
);
INSERT INTO head VALUES (0, 0, 0, 0, 0, 0, 0);

-- Values that are read and written whole: the fleet, the tokens, the liveness record.
CREATE TABLE documents (
    name TEXT PRIMARY KEY,
    body BYTEA NOT NULL
);

CREATE TABLE sessions (
    id         BIGINT PRIMARY KEY,
    renewed_ms BIGINT NOT NULL
);

-- Blocks of extents.
CREATE TABLE leases (
    id            BIGINT PRIMARY KEY, -- volume << 32 | block
    session       BIGINT,             -- NULL once closed
    live          BYTEA  NOT NULL,    -- a StripeSet
    bytes         BIGINT NOT NULL,    -- what those stripes take on the nodes
    commit_number BIGINT NOT NULL,    -- when this row last changed
    dropped       BIGINT NOT NULL,    -- how many stripes have been live and are no more
    live_stripes  BIGINT NOT NULL,    -- how many are, so that a coordinator need not decode the set
    finished      BIGINT NOT NULL DEFAULT 0 -- how many of its first extents closed while it was open
);
CREATE INDEX leases_by_commit ON leases (commit_number);
CREATE INDEX open_leases ON leases (session) WHERE session IS NOT NULL;

CREATE TABLE blobs (
    id      BYTEA PRIMARY KEY,
    size    BIGINT NOT NULL,
    stripes BYTEA  NOT NULL, -- their names, in order
    kept    BIGINT NOT NULL  -- the commit number at which it last got a hold or a name
);

-- Who has asked for a blob to be kept.
CREATE TABLE holds (
    blob   BYTEA NOT NULL,
    holder TEXT  NOT NULL,
    PRIMARY KEY (blob, holder)
);
