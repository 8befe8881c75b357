-- Restoring a dump from before this migration leaves the tables behind.
DROP TABLE IF EXISTS read_batches;
DROP TABLE IF EXISTS read_terms;

-- Who has fetched what. Neither is in a record of edits: gateways send again what a rebuild lacks.
CREATE TABLE read_batches (
    id    BYTEA PRIMARY KEY, -- the date of its latest read, and a random number
    at_ms BIGINT NOT NULL,
    body  BYTEA  NOT NULL
);

-- A row for each token, blob and folder in each batch.
CREATE TABLE read_terms (
    term  BIGINT NOT NULL,
    batch BYTEA  NOT NULL,
    PRIMARY KEY (term, batch)
);
