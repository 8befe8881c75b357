-- What `ledger rebuild` has found on the nodes. Both tables are empty unless one is under way.
CREATE TABLE found_stripes (
    id   BIGINT PRIMARY KEY, -- volume << 50 | number
    root BIGINT,             -- its first eight bytes; indexed once the table is full
    rank BIGINT NOT NULL,    -- of stripes with one root, a blob takes the lowest
    body BYTEA               -- NULL for a fragment, which is too little to read
);

CREATE TABLE found_manifests (
    blob   BYTEA  NOT NULL,
    stripe BIGINT NOT NULL, -- the one that carries it
    body   BYTEA  NOT NULL,
    PRIMARY KEY (blob, stripe)
);
