-- Restoring a dump from before this migration leaves the tables behind.
DROP TABLE IF EXISTS edits;
DROP TABLE IF EXISTS edits_head;
DROP TABLE IF EXISTS found_edits;

-- The record of edits: what each transaction did to buckets, names, holds and tokens.
CREATE TABLE edits (
    id            BYTEA PRIMARY KEY,
    commit_number BIGINT NOT NULL, -- of the transaction that put it here
    at_ms         BIGINT NOT NULL,
    body          BYTEA  NOT NULL
);
CREATE INDEX edits_by_age ON edits (at_ms);

-- One row.
CREATE TABLE edits_head (
    began   BIGINT NOT NULL, -- the last commit before the ledger kept a record
    saved   BYTEA,           -- a quorum of nodes has stored every row up to this one
    vouched BYTEA            -- the nodes have shown that no acknowledged row up to this one is missing
);
INSERT INTO edits_head SELECT commit_number, NULL, NULL FROM head;

-- The rows that `ledger rebuild` has found on the nodes. It is empty unless one is under way.
CREATE TABLE found_edits (
    id   BYTEA PRIMARY KEY,
    body BYTEA NOT NULL
);
