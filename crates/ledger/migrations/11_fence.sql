-- Earlier programs look at the ledger's version only when they start. This makes the statement
-- with which they take the lock fail, so that one which was frozen or cut off commits nothing.
ALTER TABLE head RENAME COLUMN view_commit TO view_number;
