-- Restoring a dump from before this migration leaves the table behind.
DROP TABLE IF EXISTS commits;

-- The numbers of the recent commits. Each is a random step above the last, so one that a lost
-- history gave out is not among them.
CREATE TABLE commits (
    number BIGINT PRIMARY KEY
);
INSERT INTO commits SELECT commit_number FROM head;
