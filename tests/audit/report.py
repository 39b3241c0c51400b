"""The checker's inputs and result."""
from collections import Counter, defaultdict
from dataclasses import dataclass

EXAMPLE_COUNT = 8


@dataclass(frozen=True)
class Allowances:
    clock_error: float = 0
    recovery_limit: float = 2
    failover_limit: float = 1.5  # The documented 1 s, and the 0.4 s in which the client waits for a silent controller.


class Report:
    def __init__(self, start_time: float) -> None:
        self._start_time = start_time
        self.violations: defaultdict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()  # How often each check applied.
        # Each packet that a bound VM sent is in one class, and has an excuse if it was wrongly lost or delivered.
        self.packet_classes: Counter[str] = Counter()
        self.excuses: Counter[str] = Counter()
        self.maxima: defaultdict[str, float] = defaultdict(float)
        self.notes: list[str] = []

    def format_time(self, time: float) -> str:
        return f"{time - self._start_time:.3f}"

    def add_violation(self, name: str, time: float, detail: str) -> None:
        self.violations[name].append(f"at {self.format_time(time)} s: {detail}")

    def update_maximum(self, name: str, seconds: float) -> None:
        self.maxima[name] = max(self.maxima[name], seconds)

    def format_text(self) -> str:
        lines = list(self.notes)
        lines += [f"{name}: {count}" for name, count in sorted(self.counts.items())]
        packet_count = max(1, self.packet_classes.total())
        for title, counts in (("packets", self.packet_classes), ("excused", self.excuses)):
            lines += [f"{title} {name}: {count} ({count / packet_count:.2%})"
                      for name, count in [("in all", counts.total()), *sorted(counts.items())]]
        lines += [f"longest {name}: {seconds:.3f} s" for name, seconds in sorted(self.maxima.items())]
        for name, details in self.violations.items():
            lines.append(f"VIOLATION {name}: {len(details)}")
            lines += [f"  {detail}" for detail in details[:EXAMPLE_COUNT]]
        return "\n".join([*lines, "FAILED" if self.violations else "PASSED"])
