# Where the time goes

## The question

On one machine of 32 cores a change takes every idle core, so every node is slow for the same reason. On [500 machines](separate-machines.md) the misses seemed to be those of a few
slow machines, but that came from looking at three of them afterwards. Before the upload's path and the change are redesigned: **when 2,000 nodes have the brief's 1,000 machines, are those busy,
is it a tail, or do they wait?** One machine can't say, since there no peer has a core of its own, is slower than the rest, or falls silent. The smallest cluster that can is the brief's own, for two changes.
