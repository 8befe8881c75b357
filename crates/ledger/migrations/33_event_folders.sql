-- Restoring a dump from before this migration leaves the table behind.
DROP TABLE IF EXISTS event_folders;

-- A row for each folder that has events in each stretch of `events`.
CREATE TABLE event_folders (
    folder BIGINT NOT NULL, -- a hash of the bucket, '/' and the folder
    until  BYTEA  NOT NULL, -- the stretch's last event
    since  BYTEA  NOT NULL, -- the event before the folder's first in it
    PRIMARY KEY (folder, until)
);
CREATE INDEX event_folders_by_end ON event_folders (until);
