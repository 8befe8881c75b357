# called-lost: sound blobs were called lost, with advice to delete them

**How it showed.** In the independent check's `control`, on 792a0ca, for a second after the coordinators' partition had healed. `HEAD`, certificates and listings got 503, `too few nodes have the blob's bytes`,
and a listing advised `or delete it`. No node had a fault. An upload of the same bytes would have replaced the sound stripes, and cut off their readers.

**Cause.** The view still called the nodes dead, and a gateway [asked](../../crates/client/src/health.rs) only the living what they had. But dead means only that no coordinator has heard a node.

**Fix.** Beyond f the dead are asked too, as a read would ask them. Within f they can't change the verdict, and are still left alone.

Nodes that really don't answer may be back tomorrow, and a deletion would outlast that. So neither a refused listing nor `status` advises one any more. [Operating](../../docs/operating.md#a-lost-blob) says when it is safe.

**Tests.** `a_blob_is_not_called_lost_because_the_view_calls_its_nodes_dead`, and for the advice `a_blob_that_status_names_as_lost_does_not_pass_for_saved`.

**Cost.** Beyond f, the verdict on a blob that can't be read, and any blob's `health`, may wait 5 s for dead nodes.

## called-lost-b: `status` named a sound blob too

**Seen.** Ten nodes were frozen until they were dead. One that had missed an upload was thawed 6 s before the rest. `status` named the blob as lost for 4 s.

**Cause.** That node's repair asked only the living, who were itself alone, and it reported its verdict at once.

**Fix.** A node that has gone unanswered for dead-after gives no new verdict of lost until it has been back for 10 s. By then its peers are back too, if the same thing had cut them off. Earlier verdicts stand.

**Test.** `a_node_that_is_just_back_from_a_partition_calls_nothing_lost`. The run above now names nothing.

**Cost.** Such a node names a real loss 10 s later. While the holders of over 2f shards stay off or cut off, `status` still names their blobs, as [operating](../../docs/operating.md#a-lost-blob) says.

**An independent check,** by reading, found no verdict that is held back for good: the next pass gives it again. A ledger that is away for dead-after delays one in the same way.
