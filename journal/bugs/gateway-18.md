# gateway-18: a copy that raced the deletion of its source got 503

It takes a grace period that is shorter than the copy.

**Seen.** `ten_changes_in_a_row_…` failed by chance, on `nothing-refused`: `CopyObject` got "the blob has been deleted".

**Cause.** A copy looks its source up, and then names that blob. If the source was deleted or replaced in between, the blob had gone, and the editor was left to try again.

**Fix.** When the bytes have gone, the copy looks its source up again. It then answers `NoSuchKey`, or copies the new object. Only a source that hasn't changed gets the 503.

**Test.** `a_copy_that_races_the_deletion_of_its_source_is_not_put_off`. It races for real, so without the fix it fails only nearly always.

**Cost.** A copy of a lost object takes one more lookup. A read or a part's copy that loses this race is still put off, and says why.

**An independent check** raced four copiers against two writers for 40 s, through two gateways and two coordinators, with no grace period. The writers deleted the source, replaced it, and put earlier bytes back. One copier had `x-amz-copy-source-if-match`.
Of 2,155 copies none got 503, or took over 0.4 s. Each that succeeded had the bytes and the metadata of one version, and met its condition. Each that was refused left its target as it was.
