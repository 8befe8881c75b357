# old-key: `verify` vouched for whatever stripes and quorum an old key had signed

**Found by** an independent test of access, by reading.

**How it showed.** With a secret that had been replaced, one could sign a certificate for a blob that exists, with any stripes, epochs, n and f. `verify` called it valid, with no reservation.

**Cause.** It compared only the ID and the size with the ledger's.

**Fix.** Another n or f is refused. The stripes are compared with the ledger's, and if they differ `verify` says that it can't confirm them, and `stripes_confirmed` is false.
It still exits with 0 then: the blob was saved, and a true certificate's stripes differ too once the blob has been uploaded again or the ledger rebuilt.

**Test.** `verify_takes_an_old_secrets_word_only_for_what_the_ledger_bears_out`.

**Cost.** One more request, and a field in the answer.
