# Making the datapath's fuzzers fast

## Problem

Ten minutes of `tunnel_fuzz` covered only tens of thousands of inputs. Each input built three switches, wiped two of them
and ran 200 ms of virtual time. The profile had no hot spot: allocation, page faults and instrumentation of the set-up.

## Attempts

Runs of 15 s under ASan and UBSan, one each, on a machine with a load average of 25 to 50. Coverage is libFuzzer's count of edges.

| Version | `tunnel`, inputs/s | coverage | `vm_frame`, inputs/s | coverage |
| --- | --- | --- | --- | --- |
| a fleet for each input | 80 | 4,971 | 319 | 4,276 |
| one fleet for 512 inputs; a tunnel input is one hop of a scenario that wipes a switch every 100 | 649 | 5,212 | 143 | 4,552 |
| and no leak scan after each input | 906 | 5,361 | 3,663 | 4,718 |
| and at most 12 fetch requests for each wipe (`tunnel` only; both from the seed corpus) | 4,608 | 5,382 | 2,814 | 4,709 |

Reusing the fleet first made `vm_frame` slower. libFuzzer scans the heap whenever an input allocates more than it frees, and
a long-lived table does that all the time. The scan at exit still finds leaks. After that, 77% of `tunnel` was
`HandleFetchRequest`: one mutated slot number makes a restore walk a large empty range, which tests nothing new.

## Cost

A failure may depend on earlier inputs, so `tools/fuzz.sh` keeps those of the current fleet in `build-fuzz/fuzz/NAME-history/`,
and `NAME_fuzz NAME-history/*` repeats them. Coverage is also credited to whichever input runs at the right moment, so the
corpus holds some that are of no use alone. Forking from a prepared fleet would avoid both, but libFuzzer cannot do that.
