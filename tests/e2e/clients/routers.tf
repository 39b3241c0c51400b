# Two networks, a router between them, and a route to an appliance, for test_router_clients.py.
provider "openstack" {}

resource "openstack_networking_router_v2" "main" {
  name = "main"
  tags = ["red"]
}

resource "openstack_networking_network_v2" "tier" {
  count = 2
  name  = "tier-${count.index}"
}

resource "openstack_networking_subnet_v2" "tier" {
  count      = 4
  network_id = openstack_networking_network_v2.tier[count.index % 2].id
  cidr       = count.index < 2 ? "10.${count.index}.0.0/24" : "fd00:${count.index}::/64"
  ip_version = count.index < 2 ? 4 : 6
}

resource "openstack_networking_router_interface_v2" "tier" {
  count     = 4
  router_id = openstack_networking_router_v2.main.id
  subnet_id = openstack_networking_subnet_v2.tier[count.index].id
}

resource "openstack_networking_port_v2" "vm" {
  count      = 2
  name       = "vm-${count.index}"
  network_id = openstack_networking_network_v2.tier[count.index].id
  fixed_ip {
    subnet_id  = openstack_networking_subnet_v2.tier[count.index].id
    ip_address = "10.${count.index}.0.10"
  }
  allowed_address_pairs {
    ip_address = "172.${16 + count.index}.0.0/16"
  }
}

resource "openstack_networking_router_route_v2" "containers" {
  count            = 2
  router_id        = openstack_networking_router_v2.main.id
  destination_cidr = "172.${16 + count.index}.0.0/16"
  next_hop         = "10.${count.index}.0.10"
  depends_on       = [openstack_networking_router_interface_v2.tier]
}
