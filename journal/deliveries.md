# Triggers, deliveries and folders

**`events --post`** is a command, and not a setting of a bucket. A gateway then calls no address that a user has chosen, and one slow server holds up nobody else. The cost is a service to run.

**An upload or a copy.** "The cluster had these bytes" would have been one line, but tells a scoped token what others have stored. An event says instead whether its request sent any. `aws s3 mv` of a large file is an upload in parts, so it is a copy if all its parts are.

**`put --mhl`** reads a file once more for the list's hashes, and takes its content ID in the same pass. So the bytes that match the list are the ones that are saved. A list that is cut short, or has an entry with no hash that we know, is refused.
No list from a real camera's or offloader's program was tried, only ones written from the two formats' descriptions.
A list of 100,000 missing files took 7 s, and one of 1,000,000 took 112 s, once each on a very busy machine.

**S3's XXHASH64** was left out at first, since the S3 library has no field for it in a completion, a listing of parts or an object's attributes. Three newer releases of the library were too much to take for one field.
But requests' XML is already rewritten on its way in, and answers' on their way out. So it borrows SHA-256's field, and its length shows which of the two an answer has. It is stored as an algorithm of its own, from version 13.
It was tried with boto3 and published values in headers. No SDK that works it out by itself, or sends it in a trailer, was tried.

**A folder's ZIP** is made by the gateway. A service worker could make it in the page, but a browser ends those when it likes, and only Chromium lets a page write a file as a stream.
A browser saves no download that has the page's own headers. A ticket in the address would have been a new kind of link, to be logged, revoked and forbidden. So the page posts a form with its token, and that becomes the same `GET` as any client's.

**The search** goes through the folder's keys from the page, 1,000 to a request. An index of every part of every name would be the ledger's largest.
Those requests took 2.5 s for 100,000 keys and 34 s for 1,000,000, on SQLite in a lightly optimised build on a very busy machine. A ZIP of 1,000 tiny files took 0.7 s and 0.6 s in those buckets.
