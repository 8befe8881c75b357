# change-22: a helper whose disk is never idle doesn't read back by the bound

**Open.** No fix has been tried.

**How it shows.** While some read for repair is always under way, a node reads nothing back, however near the bound is. A holder that has only reading left is [waited for until the bound](../reading-back.md). See also [storm-1](storm-1.md).

**Cause.** Since [change-18](change-18.md), each step of `Node::read_back` waits for repair to leave the disk. Urgency gets it the rate but not the disk, and is judged by the rate alone.

**A fix to try.** Judge urgency by the disk's timed rate and the live bytes, and give an urgent step its turn on the disk.

**Test.** `a_helper_whose_disk_is_never_idle_has_read_back_by_the_bound`. It shows one node's starved reading, with a stand-in for repair's reads, and not the change that then gives up on it.
