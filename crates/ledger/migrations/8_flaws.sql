-- Restoring a dump from before this migration leaves the table behind.
DROP TABLE IF EXISTS found_flaws;

-- Stripes that `ledger rebuild` has found, and has to mend on the nodes. Empty unless one is under way.
CREATE TABLE found_flaws (
    id   BIGINT PRIMARY KEY, -- as in found_stripes
    body BYTEA NOT NULL
);
