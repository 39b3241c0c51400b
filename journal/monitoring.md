# Monitoring traffic and enforcement

None of the 14 alerts of 0.3.0 concerned traffic, and nothing exported the headline figure.

## Where enforcement time is measured

| Option | Verdict |
| --- | --- |
| Each switch subtracts a record's timestamp from its own clock | needs synchronised clocks, which nothing else does, and a quantile over hosts is not the slowest host of an edit |
| The controller uses the reports that come with lease renewals | free, but they come a few times a second, so an edit of 15 ms would read as about 200 |
| The controller waits for every edit | at 3,000 edits/s, each affected switch sends a report for each |
| **The controller waits for one edit a second** | chosen: at worst one more report a second from each host |

The figure includes the report's way back, so it is above the benchmark's by one trip. The sample is the first edit after each interval, so a busy tenant
weighs more. A dead host turns every wide edit into a wait of 2 s and would keep the alert firing, so those edits have a label of their own.

## Alerts

`EpochwallPacketsDropped` has no threshold, because one allowed packet is too many. It needs drops for longer than its own window instead, so one burst does not fire it.
The tunnel alerts sum by destination: by path, one dead host would raise an alert from each of its peers.

The dashboard's test runs each query on a real Prometheus and requires a finite value. Grafana itself is not packaged in Debian, and has not loaded the file.
