# E5b: a short outage of the coordinators adds to a node's silence

**Open.** No fix has been tried.

**How it shows.** With a dead-after of 10 s, a node is away for 7 s, and then no coordinator hears anybody for 4. A change that is due then replaces it. Without those 4 s it stays.

**Cause.** Silence is the ledger's time since the last heartbeat. `Fleet::diagnose` notices an outage only once the others have been silent for half of dead-after.

**A fix to try.** Don't count time in which no coordinator heard anyone.

**Test.** `a_short_outage_of_the_coordinators_adds_to_no_nodes_silence`.
