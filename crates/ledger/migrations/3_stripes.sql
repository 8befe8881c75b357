-- Each live stripe is in one of these two tables. A body lists stripes of one extent.

-- Stripes that no blob owns, mostly those of unfinished uploads. A row has one.
CREATE TABLE stripes (
    extent BIGINT NOT NULL, -- volume << 42 | extent
    place  BIGINT NOT NULL, -- of the first stripe in the body
    owner  BYTEA  NOT NULL,
    body   BYTEA  NOT NULL,
    PRIMARY KEY (extent, place)
);
CREATE INDEX stripes_by_owner ON stripes (owner);

-- Blobs' stripes. A row has all that one blob owns of one extent.
CREATE TABLE extents (
    extent BIGINT NOT NULL,
    place  BIGINT NOT NULL,
    owner  BYTEA  NOT NULL,
    body   BYTEA  NOT NULL,
    PRIMARY KEY (extent, place)
);
CREATE INDEX extents_by_owner ON extents (owner);
