# Real machines

One machine can't show a power cut, a silent peer or a real network. The figures are in
[docs/benchmarks-machines.md](../docs/benchmarks-machines.md); this is what broke, and what we learnt.

## One command for every machine

`scripts/fleet` reads a list of hosts and runs this machine's line of it. It reaches no other machine, so
it works under whatever already runs commands on a fleet.

The VMs had PostgreSQL but no Patroni. With `ANY 1` of two standbys, whoever promotes must first find which
is ahead, and then repoint the other. A **chain** needs neither: each server copies the one before it and waits
for the one after it. The second always has every commit, the third already follows it, and promoting the
second takes away the old primary's only standby, which fences it. The price is that losing the second
stops commits until it is back.

## 25 machines

Nothing was lost and every bar of the change was kept, at the first try. What we saw:

- **The time left was wrong.** With one machine leaving to 24, a 105 s change said "about 5s left" from its
  eighth second on. It went by the receivers, and the one giver was the limit. `10758a9` goes by the busiest node.
- **A silent primary costs 5 s, however soon its standby is promoted.** Ours was promoted after 2.5 s, and the
  coordinators went on waiting for their old connections until their own time limit. Uploads waited, and none failed.
- **After a power cut a client can wait for ever** on a gateway that has forgotten it: it has sent everything, so
  nothing draws a reset. Four requests were freed only after 15 s, which is our load's TCP keepalive. Editors' clients need one too.
- **30 ms between sites tripled the median upload**, to about 0.9 s, and one lookup took 3 s. The standby was
  on the far side. Our guess is the ledger's one lock, held across several round trips by the far
  coordinator; we didn't measure that.
- **Wrong guess:** that a gateway's encoding would give first. At 353 MB/s it used 1.2 of 8 cores.
