-- How PostgreSQL is to store and vacuum the tables. This runs after any migration.

-- Hashes don't compress, and a row that is moved out of line costs two more reads.
ALTER TABLE extents SET (toast_tuple_target = 8160);

-- The default waits until a fifth of a table is dead, which in these would be tens of gigabytes.
ALTER TABLE extents SET (autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE blobs   SET (autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE holds   SET (autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE objects SET (autovacuum_vacuum_scale_factor = 0.02);

-- These turn over in minutes. Shrinking their files would lock uploads out, for space that is about
-- to be used again.
ALTER TABLE head       SET (vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0);
ALTER TABLE stripes    SET (vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0);
ALTER TABLE parts      SET (vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0);
ALTER TABLE multiparts SET (vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0);

-- Open leases are rewritten all the time, and each transaction looks for those that have been.
ALTER TABLE leases SET (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 20000);

-- Its tombstones stay for ever, so a fifth of it is months of deletions. Each of those leaves a dead
-- entry at the head of `deletions_pending`, which the search for the next has to step over.
ALTER TABLE deletions SET (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 100000);

-- Every transaction looks for the oldest row, behind those that have been deleted.
ALTER TABLE commits SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0.05);

-- The first is rewritten for every few edits, and the second loses its oldest rows all the time.
ALTER TABLE edits_head SET (vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0);
ALTER TABLE edits SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 100000);

-- It loses its oldest rows all the time.
ALTER TABLE versions SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 100000);

-- So does this.
ALTER TABLE calls SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500000);

-- So does this, and each vacuum reads its large indexes whole.
ALTER TABLE events SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500000);

-- As for `objects`.
ALTER TABLE kept_versions SET (autovacuum_vacuum_scale_factor = 0.02);

-- A few rows are rewritten by every upload, and the others turn over in minutes.
ALTER TABLE usage SET (fillfactor = 50, vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0);
ALTER TABLE upload_charges SET (vacuum_truncate = false, autovacuum_vacuum_cost_delay = 0);
