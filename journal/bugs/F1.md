# F1: a node's files are a key to the archive, even after it has retired

**Open.**

**How it shows.** `shardtide token create NAME --role admin --config node.toml` works. The same secret gives any S3 key, signs certificates, and stops all uploads with one forged call.

**Cause.** Every process has the one join secret, and no call asks what kind of process makes it.

**A fix to try.** Give a node a secret that opens only a node's calls. Then make that secret its own, and end it when the node retires.

**Test.** `the_files_of_a_node_make_no_token_whether_it_works_or_has_retired`. It tries only the token, and a fix needs a test of every call.
