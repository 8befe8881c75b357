# change-12: a node in maintenance lost slices (also check-8)

**How it showed.** Of 16 slices it kept 2 if its disk was full, and 11 when five nodes joined ten. It was away, so they were rebuilt.

**Cause.** The planner only kept it from gaining. Its upper bound still came from its share, which a full disk or a larger fleet shrinks, and it had no lower bound.

**Fix.** Such a node is pinned to what it holds of each volume, and its domain may hold that much. If too little is then left for the others to reach their shares, they stay short until the next change.

**Test.** `a_node_in_maintenance_keeps_its_slices`. The simulator now fails any seed in which such a node loses a slice. It used to look only for the loss of all, and excused a full disk.

**Cost.** A change during maintenance balances the fleet less well, and relieves no full node that is in it.

**An independent check** planned 6,000 random changes with pins and without. The pins made none impossible. But pinned nodes with over f shards of one volume in a domain raised its limit in every volume,
so 25 plans took it past f in others, new ones too. The limit is now by volume (`pins_make_no_plan_impossible_and_take_no_domain_past_f`).
