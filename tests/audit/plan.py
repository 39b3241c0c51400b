"""The tenants, VMs and flows of a run. Every process derives the same plan from the same Parameters.

Each pair of VMs has security groups of its own, and one `Mechanism` by which edits allow or deny it. A pair's verdict
is therefore known by construction, and the checker needs no rule evaluator. Pair N of every tenant has the same
addresses and transport ports.
"""
import enum
import random
import uuid
from dataclasses import dataclass

TCP, UDP, ICMP = 6, 17, 1
CLIENT, SERVER = 0, 1
SERVICE_PORT = 443
FORBIDDEN_PORT = 9
SHARED_GATE = -1
TENANT_HOST_COUNT = 8
FIRST_LINK_PORT = 13000
NEIGHBOUR_ADDRESSES = ("10.0.1.2", "10.0.1.3")  # By host.
FIRST_BURST_OFFSET = 6
BURST_INTERVAL = 14
BURST_SECONDS = 0.06
LONG_IDLE_INTERVALS = {UDP: 170, TCP: 200}  # Just within the timeout of a replied UDP flow, and past it.
FIRST_CLIENT_PORT = 20000
REUSED_CLIENT_PORTS = range(19000, 19002)
COLLIDING_CLIENT_PORTS = range(19100, 19106)
REUSED_UDP_CLIENT_PORT = 19200
FIRST_DELETED_CLIENT_PORT = 18000  # That of the first burst's deleted connections.
FIRST_VARIANT_CLIENT_PORT = 10000
# Seconds before a burst, when a round of faults is over.
UDP_END_LEAD = 3
UDP_DELETION_LEAD = 2
CLOSED_IDLE_INTERVAL = 40  # Past the timeout of a closed TCP connection.
REUSE_GAP = 0.8  # Seconds from the end of a connection to the next one on its tuple.
SEGMENT_BYTES = 1000
BULK_STRIDE = 200_000
SEQUENCE_MASK = 0xFFFFFFFF
# How far a colliding connection's two initial sequence numbers are past its predecessor's, in bytes.
NEAR_DISTANCES = (128 << 10, 192 << 10)
FAR_DISTANCES = (1 << 20, 100 << 20)


class Mechanism(enum.Enum):
    REWRITE = enum.auto()  # The allow rule is replaced by an equivalent one.
    ALLOW_RULE = enum.auto()
    INGRESS_DENY_RULE = enum.auto()
    EGRESS_DENY_RULE = enum.auto()
    ADDRESS_GROUP = enum.auto()
    SHARED_ADDRESS_GROUP = enum.auto()
    REMOTE_GROUP = enum.auto()
    MIGRATION = enum.auto()
    MIGRATION_AND_RULE = enum.auto()  # Migrations alternate with edits of the allow rule.
    REPLACEMENT = enum.auto()  # The server's port is deleted, and a port that allows nothing takes its address.
    LONG_DENIAL = enum.auto()  # The allow rule is absent for nearly the whole run.
    NONE = enum.auto()
    CLAIM = enum.auto()  # A standby, which never answers, and the server claim the server's address in turn.
    # The two VMs are in two networks of a router.
    ROUTER_INTERFACE = enum.auto()  # The server's subnet is detached and attached in turn.
    EXTRA_ROUTE = enum.auto()  # The server's address is an allowed address pair, behind a route that comes and goes.


ROUTED_MECHANISMS = (Mechanism.ROUTER_INTERFACE, Mechanism.EXTRA_ROUTE)
TOGGLED_MECHANISMS = (Mechanism.ALLOW_RULE, Mechanism.INGRESS_DENY_RULE, Mechanism.EGRESS_DENY_RULE,
                      Mechanism.ADDRESS_GROUP, Mechanism.SHARED_ADDRESS_GROUP, Mechanism.REMOTE_GROUP)


class Ending(enum.Enum):
    SILENCE = enum.auto()
    FIN = enum.auto()
    CLIENT_RESET = enum.auto()
    SERVER_RESET = enum.auto()


class Variant(enum.Enum):
    PLAIN = enum.auto()
    FRAGMENTS = enum.auto()  # Each DATA is a first fragment, and is followed by the last.
    ICMP_ERRORS = enum.auto()  # Each DATA is followed by an error about one of the peer's datagrams.
    STRAY_RESET = enum.auto()  # Once open, the client sends one RST with a wrong sequence number.
    STRAY_FINISH = enum.auto()  # Both sides send such a FIN.
    SIMULTANEOUS_OPEN = enum.auto()
    DELETED = enum.auto()  # The tenant deletes it while both VMs keep sending.


@dataclass(frozen=True)
class Parameters:
    seed: int
    host_count: int
    start_time: float
    duration: float
    neighbour_flow_count: int = 0
    neighbour_packet_rate: int = 50_000
    packet_interval: float = 0.2
    has_routers: bool = True  # The previous release has none.
    ethernet_share: float = 0  # Of the VMs that do not migrate. The others use the VM link.
    gateway_count: int = 0
    has_flow_logs: bool = False  # For every tenant but the last.


@dataclass(frozen=True)
class Vm:
    port_id: str
    address: str
    hosts: tuple[int, ...]  # The first is the initial binding. A VM that migrates runs on all of them.
    is_ethernet: bool = False

    @property
    def mac_address(self) -> bytes:
        return b"\x02" + uuid.UUID(self.port_id).bytes[:5]


@dataclass(frozen=True)
class Pair:
    index: int
    tenant: int
    mechanism: Mechanism
    vms: tuple[Vm, Vm]
    allows_opposite_direction: bool
    standby: Vm | None = None

    @property
    def gate(self) -> int:
        """The key of the edits that decide this pair's verdict."""
        return SHARED_GATE if self.mechanism is Mechanism.SHARED_ADDRESS_GROUP else self.index

    @property
    def migrates(self) -> bool:
        return len(self.vms[CLIENT].hosts) > 1

    @property
    def is_routed(self) -> bool:
        return self.mechanism in ROUTED_MECHANISMS

    @property
    def is_ipv6(self) -> bool:
        return ":" in self.vms[CLIENT].address


@dataclass(frozen=True)
class Flow:
    index: int
    pair: Pair
    protocol: int
    client_port: int
    server_port: int
    start_time: float
    end_time: float
    idle_interval: float  # If not 0, the flow is silent once open, except that the server speaks this often.
    initiator: int = CLIENT
    ending: Ending = Ending.SILENCE
    # How far each side's sequence number advances with a segment. A bulk transfer sends only a sample of its segments.
    strides: tuple[int, int] = (SEGMENT_BYTES, SEGMENT_BYTES)
    initial_sequences: tuple[int, ...] = ()  # By side, if they are chosen to be near the predecessor's.
    stray_target: int | None = None  # If set, the flow is only unanswered SYNs on the tuple of the flow of this index.
    variant: Variant = Variant.PLAIN

    @property
    def collides(self) -> bool:
        return self.client_port in COLLIDING_CLIENT_PORTS

    @property
    def reuses_tuple(self) -> bool:
        return self.client_port in (*REUSED_CLIENT_PORTS, REUSED_UDP_CLIENT_PORT) or self.collides

    @property
    def is_bulk(self) -> bool:
        return BULK_STRIDE in self.strides


def get_link_address(host: int) -> tuple[str, int]:
    return "127.0.0.1", FIRST_LINK_PORT + host


def get_neighbour_link_address(host: int) -> tuple[str, int]:
    return get_link_address(-1 - host)


class Plan:
    def __init__(self, parameters: Parameters) -> None:
        self.parameters = parameters
        self.end_time = parameters.start_time + parameters.duration
        self.name = f"audit-{parameters.seed}-{parameters.start_time:.0f}"
        self.tenant_count = max(4, parameters.host_count // 3)
        # Every pair opens connections for BURST_SECONDS from each of these times, at which faults can be aimed.
        self.burst_times = [parameters.start_time + offset
                            for offset in range(FIRST_BURST_OFFSET, int(parameters.duration) - 1, BURST_INTERVAL)]
        self.pairs: list[Pair] = []
        self.flows: list[Flow] = []
        generator = random.Random(parameters.seed)
        for tenant in range(self.tenant_count):
            # Two tenants in a row share their placement, so that identical tuples meet in the same switches.
            self._add_tenant(tenant, random.Random(f"{parameters.seed}/{tenant // 2}"), generator)
        for pair in self.pairs:
            for client_port in REUSED_CLIENT_PORTS:
                self._add_reused_tuple(pair, client_port, generator)
            self._add_flows(pair, generator)
        for pair in self.pairs:
            # Only these pairs have a verdict that depends on the direction, while either side can open a connection.
            if pair.allows_opposite_direction and pair.mechanism in TOGGLED_MECHANISMS:
                for client_port in COLLIDING_CLIENT_PORTS:
                    self._add_colliding_tuple(pair, client_port, generator)
        # The times at which every tenant deletes its connections of a client port.
        self.deletions: list[tuple[float, int]] = []
        for index, burst_time in enumerate(self.burst_times):
            self.deletions += [
                (burst_time - UDP_DELETION_LEAD, REUSED_UDP_CLIENT_PORT),
                (burst_time + generator.uniform(-BURST_SECONDS, BURST_SECONDS / 4), FIRST_DELETED_CLIENT_PORT + index)]
        for pair in self.pairs:
            self._add_variants(pair, generator)
            self._add_deleted_flows(pair, generator)
        for tenant in range(self.tenant_count):
            self._add_shared_address(tenant, generator)
        for tenant in range(self.tenant_count if parameters.has_routers else 0):
            # Two tenants in a row have the same tuples, behind different routers.
            self._add_routed_pair(tenant, ROUTED_MECHANISMS[tenant % 2], tenant // 2 % 2 == 1, generator)

    def make_id(self, *parts: object) -> str:
        return str(uuid.uuid5(uuid.NAMESPACE_OID, f"{self.name}/{parts}"))

    def _make_vm(self, pair_index: int, side: int, address: str, hosts: tuple[int, ...]) -> Vm:
        # A switch holds the frames of a migration's destination device for 2 s, so the idle replica's would pass late.
        draw = random.Random(f"{self.parameters.seed}/ethernet/{pair_index}/{side}").random()
        return Vm(self.make_id("port", pair_index, side), address, hosts,
                  len(hosts) == 1 and draw < self.parameters.ethernet_share)

    def _add_tenant(self, tenant: int, placement: random.Random, generator: random.Random) -> None:
        host_count = self.parameters.host_count
        hosts = placement.sample(range(host_count), min(host_count, TENANT_HOST_COUNT))
        mechanisms = [mechanism for mechanism in Mechanism if mechanism not in (Mechanism.CLAIM, *ROUTED_MECHANISMS)]
        for number, mechanism in enumerate([*mechanisms, Mechanism.NONE], start=1):
            index = len(self.pairs)
            is_ipv6 = placement.random() < 0.35
            replica_count = 2 if mechanism in (Mechanism.MIGRATION, Mechanism.MIGRATION_AND_RULE) else 1
            client_hosts = tuple(placement.sample(hosts, replica_count))
            is_same_host = placement.random() < 0.2
            server_hosts = client_hosts if is_same_host else tuple(placement.sample(hosts, replica_count))
            client, server = (
                self._make_vm(index, side,
                              f"fd00::{number}:{side + 2}" if is_ipv6 else f"10.0.{number}.{side + 2}", vm_hosts)
                for side, vm_hosts in enumerate((client_hosts, server_hosts)))
            allows_opposite_direction = (mechanism in (Mechanism.MIGRATION_AND_RULE, Mechanism.LONG_DENIAL)
                                         or (mechanism is not Mechanism.MIGRATION and generator.random() < 0.5))
            self.pairs.append(Pair(index, tenant, mechanism, (client, server), allows_opposite_direction))

    def _add_shared_address(self, tenant: int, generator: random.Random) -> None:
        hosts = sorted({vm.hosts[0] for pair in self.pairs if pair.tenant == tenant for vm in pair.vms})
        index = len(self.pairs)
        client, server, standby = (self._make_vm(index, side, address, (generator.choice(hosts),))
                                   for side, address in enumerate(("10.0.100.2", "10.0.100.3", "10.0.100.3")))
        self.pairs.append(Pair(index, tenant, Mechanism.CLAIM, (client, server), False, standby))
        self._add_flows(self.pairs[-1], generator)

    def _add_routed_pair(self, tenant: int, mechanism: Mechanism, is_ipv6: bool, generator: random.Random) -> None:
        hosts = sorted({vm.hosts[0] for pair in self.pairs if pair.tenant == tenant for vm in pair.vms})
        index = len(self.pairs)
        addresses = ("fd00::101:2", "fd01::3") if is_ipv6 else ("10.0.101.2", "10.1.0.3")
        client, server = (self._make_vm(index, side, address, (generator.choice(hosts),))
                          for side, address in enumerate(addresses))
        self.pairs.append(Pair(index, tenant, mechanism, (client, server), generator.random() < 0.5))
        self._add_flows(self.pairs[-1], generator)
        self._add_variants(self.pairs[-1], generator)

    def _add_reused_tuple(self, pair: Pair, client_port: int, generator: random.Random) -> None:
        """Adds a series of TCP connections on one tuple, each opened by either side."""
        start_time = self.parameters.start_time + generator.random()
        while (end_time := start_time + generator.choice((0.5, 2, 6, 15)) * generator.uniform(1, 1.5)) < self.end_time:
            self.flows.append(Flow(len(self.flows), pair, TCP, client_port, SERVICE_PORT, start_time, end_time, 0,
                                   generator.choice((CLIENT, SERVER)), generator.choice(list(Ending))))
            start_time = end_time + REUSE_GAP

    def _add_colliding_tuple(self, pair: Pair, client_port: int, generator: random.Random) -> None:
        """Adds a series of TCP connections in alternating directions, each near its predecessor's sequence numbers."""
        start_time = self.parameters.start_time + generator.random()
        initiator = generator.choice((CLIENT, SERVER))
        sequences = (generator.getrandbits(32), generator.getrandbits(32))
        while (end_time := start_time + generator.uniform(4, 16)) < self.end_time:
            self.flows.append(Flow(len(self.flows), pair, TCP, client_port, SERVICE_PORT, start_time, end_time, 0,
                                   initiator, generator.choice(list(Ending)), initial_sequences=sequences))
            # Linux advances both numbers by one clock, so both can be near.
            client_range, server_range = generator.sample((NEAR_DISTANCES, NEAR_DISTANCES, FAR_DISTANCES), 2)
            sequences = ((sequences[CLIENT] + generator.randrange(*client_range)) & SEQUENCE_MASK,
                         (sequences[SERVER] + generator.randrange(*server_range)) & SEQUENCE_MASK)
            initiator = 1 - initiator
            start_time = end_time + REUSE_GAP

    def _add_variants(self, pair: Pair, generator: random.Random) -> None:
        start_time = self.parameters.start_time
        variants = [(Variant.FRAGMENTS, UDP, start_time + generator.random(), self.end_time, 0),
                    (Variant.ICMP_ERRORS, UDP, start_time + generator.random(), self.end_time, 0)]
        for burst_time in self.burst_times:
            variants.append((generator.choice((Variant.STRAY_RESET, Variant.STRAY_FINISH)), TCP,
                             burst_time - generator.random(), self.end_time, CLOSED_IDLE_INTERVAL))
            # It may be judged in either direction, so both must always be allowed.
            if pair.allows_opposite_direction and pair.mechanism in (Mechanism.NONE, Mechanism.REWRITE):
                variants.append((Variant.SIMULTANEOUS_OPEN, TCP, burst_time + generator.uniform(0, BURST_SECONDS),
                                 min(burst_time + 2 * BURST_INTERVAL, self.end_time), 0))
        for client_port, (variant, protocol, start, end, idle_interval) in enumerate(variants,
                                                                                     FIRST_VARIANT_CLIENT_PORT):
            self.flows.append(Flow(len(self.flows), pair, protocol, client_port, SERVICE_PORT, start, end,
                                   idle_interval, variant=variant))

    def _add_deleted_flows(self, pair: Pair, generator: random.Random) -> None:
        """At each burst a live TCP connection is deleted, and a deleted UDP flow's tuple is opened in reverse."""
        for index, burst_time in enumerate(self.burst_times):
            end_time = min(burst_time + BURST_INTERVAL - UDP_END_LEAD, self.end_time)
            self.flows.append(Flow(len(self.flows), pair, TCP, FIRST_DELETED_CLIENT_PORT + index, SERVICE_PORT,
                                   burst_time - UDP_END_LEAD + generator.random(), end_time, 0,
                                   variant=Variant.DELETED))
            self.flows.append(Flow(len(self.flows), pair, UDP, REUSED_UDP_CLIENT_PORT, SERVICE_PORT,
                                   burst_time + generator.choice((-1, BURST_SECONDS)) * generator.random(), end_time, 0,
                                   (pair.index + index) % 2))

    def _add_flows(self, pair: Pair, generator: random.Random) -> None:
        first_flow = len(self.flows)

        def add_flow(protocol: int, offset: float, lifetime: float, idle_interval: float = 0,
                     server_port: int = SERVICE_PORT, strides: tuple[int, int] = Flow.strides) -> None:
            start_time = self.parameters.start_time + offset
            client_port = FIRST_CLIENT_PORT + len(self.flows) - first_flow
            self.flows.append(Flow(len(self.flows), pair, protocol, client_port, server_port, start_time,
                                   min(start_time + lifetime, self.end_time), idle_interval, strides=strides))

        duration = self.parameters.duration
        for protocol in (TCP, UDP, ICMP):
            add_flow(protocol, generator.random(), duration)
        for protocol, idle_interval in LONG_IDLE_INTERVALS.items():
            add_flow(protocol, generator.random(), duration, idle_interval)
        for burst_time in self.burst_times:
            for protocol in (TCP, TCP, UDP, UDP):
                add_flow(protocol, burst_time - self.parameters.start_time + generator.uniform(0, BURST_SECONDS),
                         lifetime=2 * BURST_INTERVAL, idle_interval=generator.uniform(1, 4))
            stray_time = burst_time - generator.uniform(0, 3)
            stray = Flow(len(self.flows), pair, TCP, self.flows[first_flow].client_port, SERVICE_PORT, stray_time,
                         stray_time + 0.3, 0, generator.choice((CLIENT, SERVER, SERVER)), stray_target=first_flow)
            self.flows.append(stray)
        if pair.mechanism is Mechanism.NONE:
            add_flow(TCP, generator.random(), duration,
                     strides=generator.choice(((BULK_STRIDE, 0), (0, BULK_STRIDE), (BULK_STRIDE, BULK_STRIDE))))
        add_flow(generator.choice((TCP, UDP)), generator.random(), duration, server_port=FORBIDDEN_PORT)
        for offset in range(0, int(duration), 10):
            for protocol in (TCP, UDP):
                add_flow(protocol, offset + generator.uniform(0, 10 if offset else 1), duration,
                         idle_interval=generator.uniform(6, 20))
        for offset in range(int(duration) - 1):
            add_flow(generator.choice((TCP, UDP, ICMP)), offset + generator.random(), lifetime=0.5)
