"""A pytest plugin that gives each file to one xdist worker, but shares out the open bugs' scripts one by one.

A file's tests often share a cluster. The scripts share nothing and come last, so all workers finish together.
"""

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadFileScheduling


class FileOrScriptScheduling(LoadFileScheduling):
    def _split_scope(self, nodeid: str) -> str:
        return nodeid if nodeid.startswith("tests/open_bugs/") else super()._split_scope(nodeid)


def pytest_xdist_make_scheduler(config: pytest.Config, log: Producer) -> FileOrScriptScheduling:
    return FileOrScriptScheduling(config, log)
