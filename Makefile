# Entry points for Debian 12. Each installs the packages that it lacks (with sudo unless run as root).
BUILD_DIR ?= build
CMAKE_FLAGS ?=
JOBS ?= $(shell tools/count_jobs.sh 1 1200)
# Each end-to-end worker runs clusters of its own.
E2E_JOBS ?= $(shell tools/count_jobs.sh 4 3000)
# Debian's interpreter, which sees Debian's Python packages.
PYTHON := /usr/bin/python3
# Lets another checkout of the same sources reuse this one's compiled objects.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := true

.PHONY: build demo test unit-test e2e-test lint format package clean configure programs
.NOTPARALLEL:

build: configure
	cmake --build $(BUILD_DIR) --parallel $(JOBS)

demo: programs
	$(BUILD_DIR)/bin/epochwall demo

test: unit-test e2e-test

unit-test: build
	@tools/install_packages.sh test
	ctest --test-dir $(BUILD_DIR) --parallel $(JOBS) --output-on-failure --timeout 1500 $(CTEST_FLAGS)

e2e-test: build
	@tools/install_packages.sh test
	@tools/install_clients.sh
	@tools/fetch_openstack.sh
	@tools/build_guest.sh
	EPOCHWALL_BUILD_DIR=$(BUILD_DIR) $(PYTHON) -m pytest --numprocesses $(E2E_JOBS) -p tests.xdist_scheduler \
	  $(PYTEST_FLAGS)

# The packages come first, because CMake leaves out a component whose libraries are missing.
lint:
	@tools/install_packages.sh lint
	$(MAKE) configure
	@tools/install_clang_tidy.sh
	tools/lint.sh $(BUILD_DIR) $(JOBS)

format:
	@tools/install_packages.sh lint
	git ls-files '*.cc' '*.h' '*.proto' | xargs clang-format-19 -i

package: programs
	@tools/install_packages.sh release
	cpack --config $(BUILD_DIR)/CPackConfig.cmake -B dist

clean:
	rm -rf build build-* dist

configure:
	@tools/install_packages.sh build
	cmake -S . -B $(BUILD_DIR) -G Ninja --log-level=WARNING $(CMAKE_FLAGS)

# Only what is installed: no tests or benchmarks.
programs: configure
	cmake --build $(BUILD_DIR) --parallel $(JOBS) --target programs $(EXTRA_TARGETS)
