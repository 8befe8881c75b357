-- Restoring a dump from before this migration leaves the table behind.
DROP TABLE IF EXISTS token_uses;

-- When each token was last used. It is in no record of edits, so a rebuild has it as of its backup.
CREATE TABLE token_uses (
    alias BYTEA PRIMARY KEY,
    at_ms BIGINT NOT NULL
);
