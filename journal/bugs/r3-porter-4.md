# r3-porter-4: a copy in place to another storage class gets 400

Promise. **Open.** An independent test found it.

**How it shows.** `aws s3 cp s3://reels/film.mov s3://reels/film.mov --storage-class STANDARD_IA` exits with 1: "a copy of an object onto itself must replace its metadata". That is how S3 changes an object's class. The same copy to another key works.

**The promise.** The AWS CLI and copies [work](../../docs/s3.md#what-is-supported), and classes that need no restore are taken, and stored as `STANDARD`.

**Cause.** `Archive::copy` (s3/src/write.rs:205) allows a copy onto itself only with new metadata. S3 also allows one that changes the class or the encryption.

**A fix, untried.** Let the directive `COPY` pass if the request names a class, as for one that asks for encryption.

**Test.** [The script](../../tests/regression/s3/a-copy-in-place-to-another-storage-class-gets-400.py).
