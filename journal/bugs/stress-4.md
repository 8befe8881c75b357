# stress-4: a listing of uploads outgrew a frame, and got 400

**Found by** an independent test under load.

**How it showed.** With 1,000 open uploads that had long keys, headers and tags, `ListMultipartUploads` failed for every token.

**Cause.** The coordinator sent each upload's attributes, up to 17 kB, which no listing shows.

**Fix.** It leaves them out. Listings of objects and versions never had them.

**Test.** `a_full_page_of_uploads_with_the_longest_keys_and_attributes_is_listed`.

**Cost.** None.
