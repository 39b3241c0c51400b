# Comparing enforcement latency with OVN

## Method

`bench/ovn/compare.py` gives OVN 23.03 and Epochwall the same 50 hosts of 40 ports, the same tenants and rules, and the
same open-loop 300 edits/s. Four edits a second add an address to a 10,000-address group that all hosts use, and are timed
until the system itself reports them enforced on every host: `hv_cfg` in OVN, `wait=enforced` in Epochwall. No packets are
sent, since OVN's dummy datapaths could not carry a comparable load.

Running `ovn-nbctl --wait=hv` for each edit would add its own start-up and database download to OVN's time, so the script
makes the same transaction and wait over JSON-RPC. Background edits do not raise `nb_cfg`, because each raise makes every
host write to the southbound database.

The comparison is not like for like in these ways:

- OVN has one unreplicated database, with no `fsync` and no TLS. Epochwall commits to three etcd members and a relay
  majority, over TLS, and its response lists the whole address group. This favours OVN, and is why it acknowledges faster.
- OVN compiles rules to OpenFlow for a general switch. Epochwall's switch does only this job.
- OVN's Southbound database is not sharded or relayed, and nothing was tuned.

## Results

Three alternating runs of 20 s on 32 idle vCPUs. A run has 70 timed edits, so its p99 is its maximum.

| | OVN | Epochwall |
| --- | --- | --- |
| enforced, p50, ms | 230, 255, 273 | 13.6, 13.8, 14.9 |
| enforced, maximum, ms | 355, 341, 408 | 55, 78, 82 |
| background edit acknowledged, p50 / p99, ms | 1.1 / 13 | 5.3 to 6.1 / 34 to 39 |
| cores, with the hosts' agents and switches | 14.0 to 14.3 | 2.3 to 2.5 |

One earlier run while the machine was overloaded (load average 45 to 63) gave medians of 2,598 ms and 22 ms. OVN needs 14
cores here, so it suffers far more from sharing them. Only the idle runs are a fair comparison.

Three more idle runs at `c4f0558` are in [earlier-figures.md](earlier-figures.md#beside-ovn).

## Version 0.4.0

eb7988e5, `--seconds 15`, so a run has 51 timed edits. In a first run the hypervisor withheld 30% of the CPU time: OVN took 1,013 / 1,887 ms, and my limit of 90 s for the pair ended Epochwall's run.

| | OVN | Epochwall |
| --- | --- | --- |
| enforced, p50 / max ms | 217 / 306, 224 / 301 | 9.2 / 19, 11.2 / 16 |
| background edit acknowledged, p50 / p99 ms | 1.0 / 12, 1.0 / 12 | 3.9 / 14, 4.5 / 15 |
| cores | 14.8, 14.5 | 1.7, 1.9 |

A third run, at 0eb4735c, gave OVN 239 / 340 ms, 1.0 / 12 ms and 14.1 cores, and Epochwall 11.4 / 21 ms, 4.6 / 14 ms and 1.9 cores.
