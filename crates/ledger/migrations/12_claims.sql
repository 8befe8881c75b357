-- Restoring a dump from before this migration leaves the tables behind.
DROP TABLE IF EXISTS lost_blobs;
DROP TABLE IF EXISTS found_blobs;
DROP TABLE IF EXISTS found_holds;
DROP TABLE IF EXISTS found_names;

-- Blobs that `ledger rebuild` has given up. Their rows in `blobs` have no stripes.
CREATE TABLE lost_blobs (
    blob BYTEA PRIMARY KEY
);

-- What the record of edits will make of the holds and names, worked out before a rebuild replaces
-- anything. These three are empty unless one is under way.
CREATE TABLE found_blobs (
    blob BYTEA PRIMARY KEY -- some row gives it a hold or a name
);

CREATE TABLE found_holds (
    blob   BYTEA  NOT NULL,
    holder TEXT   NOT NULL,
    stands BIGINT NOT NULL, -- 0 if it has been dropped
    PRIMARY KEY (blob, holder)
);

CREATE TABLE found_names (
    path BYTEA PRIMARY KEY,
    blob BYTEA -- NULL if the name has been deleted
);
CREATE INDEX found_names_by_blob ON found_names (blob);
