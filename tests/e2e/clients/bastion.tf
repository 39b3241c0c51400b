# A bastion with a floating IP, and private nodes that reach the outside by SNAT, for test_gateway_clients.py.
provider "openstack" {}

data "openstack_networking_network_v2" "public" {
  name     = "public"
  external = true
}

resource "openstack_networking_router_v2" "main" {
  name                = "main"
  external_network_id = data.openstack_networking_network_v2.public.id
}

resource "openstack_networking_network_v2" "private" {
  name = "private"
}

resource "openstack_networking_subnet_v2" "private" {
  network_id = openstack_networking_network_v2.private.id
  cidr       = "10.0.0.0/24"
}

resource "openstack_networking_router_interface_v2" "private" {
  router_id = openstack_networking_router_v2.main.id
  subnet_id = openstack_networking_subnet_v2.private.id
}

resource "openstack_networking_secgroup_v2" "role" {
  for_each = toset(["bastion", "node"])
  name     = each.key
}

resource "openstack_networking_secgroup_rule_v2" "from_office" {
  security_group_id = openstack_networking_secgroup_v2.role["bastion"].id
  direction         = "ingress"
  ethertype         = "IPv4"
  protocol          = "tcp"
  remote_ip_prefix  = "198.51.100.0/24"
}

resource "openstack_networking_secgroup_rule_v2" "from_bastion" {
  security_group_id = openstack_networking_secgroup_v2.role["node"].id
  direction         = "ingress"
  ethertype         = "IPv4"
  remote_group_id   = openstack_networking_secgroup_v2.role["bastion"].id
}

resource "openstack_networking_port_v2" "vm" {
  count              = 3
  name               = count.index == 0 ? "bastion" : "node-${count.index}"
  network_id         = openstack_networking_network_v2.private.id
  security_group_ids = [openstack_networking_secgroup_v2.role[count.index == 0 ? "bastion" : "node"].id]
  fixed_ip {
    subnet_id  = openstack_networking_subnet_v2.private.id
    ip_address = "10.0.0.${10 + count.index}"
  }
}

resource "openstack_networking_floatingip_v2" "bastion" {
  pool = "public"
}

resource "openstack_networking_floatingip_associate_v2" "bastion" {
  floating_ip = openstack_networking_floatingip_v2.bastion.address
  port_id     = openstack_networking_port_v2.vm[0].id
  depends_on  = [openstack_networking_router_interface_v2.private]
}
