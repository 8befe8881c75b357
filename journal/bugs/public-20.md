# public-20: an early SDK couldn't complete an upload

**Found by** trying old releases of the SDKs.

**How it showed.** AWS's SDK for JavaScript 3.10 got `MalformedXML` for every completion.

**Cause.** It names a root after its type, `CompletedMultipartUpload`. Three such names were mended already, but only in four operations.

**Fix.** [Every document](../request-xml.md) is read by one schema, which has the other names of its elements.

**Tests.** `test_a_completion_takes_either_root_and_only_whole_numbers`, and `what_sdks_write_is_given_its_plain_form`.
