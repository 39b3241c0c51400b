# Runs of 0.5.0 on real machines

[Earlier runs](fleet-0.4.0.md) used 0.4.0 on the same kind of machine. Every run is listed, and no machine was chosen or replaced.

## Questions that one machine cannot answer

One machine carries a ninetieth of the full load, and has neither a lossy underlay nor separate clocks.

1. Where does an edit's time go when each host has its full load, and which unproved losses remain outside the stalls of a machine's own network? `machines-500-full` asks that on 70 machines,
   before any work on speed. It is also the first run on a real network in which an open waits for late replicas.
2. Do the answers hold for `machines-2000-full` after that work, where a wide edit waits for the slowest of 248 machines? No trace of the full load exists.
3. Does `region` get through its set-up, and a zone's partition, loss and return, now that an overloaded machine should recover?
4. How long does the median host of `machines-60` take?

A rehearsal of the scripts on eleven small machines comes first.
