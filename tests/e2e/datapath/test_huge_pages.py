"""The switch's address space allows huge pages. Whether the kernel has any to spare depends on the machine."""

from pathlib import Path

from support.cluster import Cluster

HUGE_PAGE_SIZE = 2 << 20


def test_code_and_heap_cover_whole_huge_pages(cluster: Cluster) -> None:
    maps = Path(f"/proc/{cluster.get_process_id('switch-0')}/maps").read_text()
    rows = [line.split() for line in maps.splitlines()]
    code = next(row for row in rows if row[1] == "r-xp" and "epochwall-switch" in row[-1])
    code_start = int(code[0].split("-")[0], 16)
    assert (code_start % HUGE_PAGE_SIZE, int(code[2], 16) % HUGE_PAGE_SIZE) == (0, 0)

    bounds = [int(address, 16) for row in rows if row[-1] == "[heap]" for address in row[0].split("-")]
    first_page = -(-min(bounds) // HUGE_PAGE_SIZE)
    assert max(bounds) // HUGE_PAGE_SIZE - first_page >= 2
