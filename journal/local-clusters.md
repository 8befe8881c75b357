# Clusters on one machine

Tests start many clusters at once, and one cluster may have 2,000 nodes.

**Addresses.** A large cluster's connections can use up the ephemeral ports, so nothing binds
port 0. Each process has a loopback address of its own, 127.A.x.y, and all have the same two ports;
A and the ports are drawn at random. That also lets a firewall tell the processes apart.

Gateways are on 127.0.0.1, from port 7400 up, where a probe is not enough: two clusters that start
together find the same port free, and so does a cluster that starts while another's gateway is dead.
Handing the child an open socket would cure only the first. So a port is claimed by a link in the
temporary folder, which lasts until the cluster's folder is gone.

At first `local down` and `ledger rebuild` gave the claim up, and a gateway whose port was taken moved without a word, so its clients'
connections were refused. Now it waits 3 s for the port. After that `local start` fails, and `local up` or a rebuild moves it and says so.
A claim is for one network namespace. Until it was, a drill, which has its own `/dev/shm`, took the claims of clusters that it couldn't see there.

**Knowing that a child has started.** It prints one line when it is ready, a node only once the
ledger has accepted its folder. If the pipe closes instead, the last line of its log is the error.
`status` couldn't serve: it shows a restarted node as alive before that node has joined again.

**Threads.** With a worker for each of 32 cores, 2,000 nodes would need twice the usual limit of
32,768 pids. Nodes share four workers a core between them, with at least one each.

Measured once, on 32 cores that were busy with other work (load over 100), with 2,000 nodes, 4
gateways and 3 coordinators:

| | |
| --- | --- |
| `local up`, new | 15.1 s |
| `local up`, again | 12.7 s |
| `local add 160` | 1.6 s |
| `local down` | 1.0 s |
| an idle node | 3 threads; 15.8 MB resident, of which 2.0 MB is its own |
