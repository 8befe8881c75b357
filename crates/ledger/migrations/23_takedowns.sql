-- Restoring a dump from before this migration leaves the table behind.
DROP TABLE IF EXISTS takedowns;

-- Blobs that an admin's `rm --all` has left with no reference, until they get another.
CREATE TABLE takedowns (
    blob BYTEA PRIMARY KEY
);
