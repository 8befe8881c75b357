# tokens-3: a namesake token read an earlier token's upload

**Found by** an independent test of tokens.

**How it showed.** A token sent a file's parts, and was revoked. A new one of that name, with another scope, finished the upload and read the file. Another aborted its namesake's upload in S3.

**Cause.** An upload belongs to a name, and a grant looked only for holds under it.

**Fix.** A grant without `--take-over-holds` takes the name's uploads away from it. Those of S3 stay, with no owner. Those of the HTTP API, which no other token can reach, expire at once. With 1,024 or more, the name is refused.

Naming an upload by its token's hash would need no search. But an upgrade would strand the parts that were saved before it, and a token's successor couldn't resume.

**Test.** `a_namesake_gets_a_tokens_uploads_only_if_it_is_given_them`.

**Cost.** `token create` scans the table of unfinished uploads, under the ledger's lock.
