# r3-outside-17: a publication on the ledger's database stops all uploads

Hang. **Open.** An independent test found it in 0.3.0.

**How it shows.** After `CREATE PUBLICATION … FOR ALL TABLES`, which begins a logical replica, every upload gets 503. The answer names the cause, and dropping the publication ends it.

**Cause.** PostgreSQL then refuses to update a table with no primary key, and `head` and `edits_head` have none.

**A fix, untried.** Give both `REPLICA IDENTITY FULL`.

**Test.** [A script](../../tests/regression/deploying/a-publication-on-the-ledgers-database-stops-all-uploads.py), which is expected to show it.
