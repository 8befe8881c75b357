-- The stripes of a closed lease, as healers need them, in one row. It is only a faster way to
-- read `stripes`: it may be missing, lack some, or list some that have been dropped since.
CREATE TABLE digests (
    lease   BIGINT PRIMARY KEY,
    stripes BYTEA NOT NULL
);
