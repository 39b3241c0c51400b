# Runs of 0.4.0 on real machines

[Earlier runs](fleet.md) used 0.3.0 and its predecessors, on the same kind of machine. Every run is listed, and no machine was chosen or replaced.

## Questions that one machine cannot answer

1. Do the promises hold with a full host's packet rate on a real network, now that the tunnel is encrypted, leases travel in datagrams and the benchmark proves late packets?
   One machine carries a ninetieth of that load, and has neither a lossy underlay nor separate clocks. `machines-500-full` gives each host the full load on 69 machines,
   so it runs first, to find faults at a quarter of the cost.
2. Do they hold for `machines-2000-full`, where a wide edit waits for the slowest of 248 machines, and how many cores do the switches use?
