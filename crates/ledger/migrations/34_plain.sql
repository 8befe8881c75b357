-- Restoring a dump from before this migration leaves the table behind.
DROP TABLE IF EXISTS plain_leases;

-- The leases that have live stripes which are not encrypted. It is empty below cluster version 13.
CREATE TABLE plain_leases (
    id      BIGINT PRIMARY KEY,        -- as in leases
    bytes   BIGINT NOT NULL,           -- what those stripes take on the nodes
    session BIGINT,                    -- the last gateway to take it, unless that has given it back
    tries   BIGINT NOT NULL DEFAULT 0, -- how often it has been given back
    due_ms  BIGINT NOT NULL DEFAULT 0  -- when it may be taken again
);
CREATE INDEX plain_leases_by_due ON plain_leases (due_ms);
