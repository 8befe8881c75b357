# last-slice: a sound successor's last slice stalls, and the change is late

**Open.** A late change, with no loss. **Found by** `ten_changes_in_a_row_replace_nodes_with_every_sickness_and_refuse_nothing` on 5d56dde3, with `SHARDTIDE_TEST_SEED=53035364`. It passed on b244f214, with another seed.

**How it showed.** Six nodes of 40 had fallen sick in the 4 s before a switch, each in its own way. A sound successor had all its slices but one after 5.7 s. That one was still unready at the bound, 15.1 s.
At worst 16% of the machine was stolen, and 2% on average. The run's changes with newly sick nodes mostly took 7 to 15.6 s, and the slowest grew slower through the run, so the margin is thin in all of them.

**Cause.** Not traced. One guess: small sums and decodes now [go in step](../../crates/node/src/heal/in_step.rs). Jobs that share a call to a sick helper all wait for it, and its slowness lengthens the ticks for every helper, up to 1 s.

**Test.** That one, which fails only now and then. None is expected to fail.
