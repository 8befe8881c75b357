# fourth-1 to 4: four more ways in which MinIO's tries were misjudged

**Found by** an independent test of the fixes of [order-2](order-2.md) and [order-3](order-3.md).

MinIO's SDKs retry with the first try's signature. Within 2 s of the retry, only that signature's age shows that the first try is late.

| ID | how it showed | cause | fix |
| --- | --- | --- | --- |
| fourth-1 | A held delete removed a master that another token had signed in the same second | order-2's excuse went by the date alone | It needs the same token too |
| fourth-2 | A put whose body trickled replaced a master | The age was taken when its head came | Its time at the gateway counts too |
| fourth-3 | The same with a held delete, if a gateway and a coordinator shared a slow clock | They had two of the three votes | The nodes' date counts if it is later |
| fourth-4 | A slow client's second copy in one second got 503 | An edit from before its first copy counted | Only later edits do |

**Tests.** `a_try_that_is_slow_to_come_follows_no_other_tokens_edit_of_its_date` has the first two. `neither_one_slow_machine_nor_slow_nodes_make_a_signature_seem_newer` has the third, and `test_even_if_that_copies_what_another_has_just_written` the fourth. `scripts/repros fourth-1 fourth-2 fourth-3 fourth-4` runs their scripts.

**Cost.** A token's hash in each subject's note.

**Left.** A master that has the same token, and was signed in the same second as the held request, [can't be told](fourth-1b.md) from that client's own edit.
