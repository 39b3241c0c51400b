# A tenant's network, rules and ports, for test_terraform.py.
variable "service_port" {
  type    = number
  default = 443
}

variable "nameservers" {
  type    = list(string)
  default = ["10.0.0.54", "10.0.0.53"]
}

provider "openstack" {}

data "openstack_identity_auth_scope_v3" "current" {
  name = "current"
}

data "openstack_identity_project_v3" "current" {
  name = data.openstack_identity_auth_scope_v3.current.project_name
}

data "openstack_networking_secgroup_v2" "default" {
  name = "default"
}

resource "openstack_identity_application_credential_v3" "deploy" {
  name       = "deploy"
  expires_at = "2099-01-01T00:00:00Z"
}

resource "openstack_networking_network_v2" "shop" {
  name      = "shop"
  tenant_id = data.openstack_identity_project_v3.current.id
  tags      = ["red"]
}

resource "openstack_networking_subnet_v2" "ipv4" {
  network_id      = openstack_networking_network_v2.shop.id
  cidr            = "10.0.0.0/24"
  dns_nameservers = var.nameservers
  allocation_pool {
    start = "10.0.0.100"
    end   = "10.0.0.200"
  }
}

resource "openstack_networking_subnet_v2" "ipv6" {
  network_id  = openstack_networking_network_v2.shop.id
  cidr        = "fd00::/64"
  ip_version  = 6
  no_gateway  = true
  enable_dhcp = false
}

resource "openstack_networking_subnet_route_v2" "office" {
  subnet_id        = openstack_networking_subnet_v2.ipv4.id
  destination_cidr = "10.7.0.0/16"
  next_hop         = "10.0.0.7"
}

resource "openstack_networking_secgroup_v2" "web" {
  name                 = "web"
  delete_default_rules = true
  tags                 = ["red"]
}

resource "openstack_networking_secgroup_rule_v2" "service" {
  count             = 8
  security_group_id = openstack_networking_secgroup_v2.web.id
  direction         = "ingress"
  ethertype         = "IPv4"
  protocol          = "tcp"
  port_range_min    = var.service_port
  port_range_max    = var.service_port
  remote_ip_prefix  = "10.${count.index}.0.0/16"
  lifecycle {
    create_before_destroy = true
  }
}

resource "openstack_networking_secgroup_rule_v2" "ping" {
  security_group_id = openstack_networking_secgroup_v2.web.id
  direction         = "ingress"
  ethertype         = "IPv6"
  protocol          = "ipv6-icmp"
  remote_group_id   = data.openstack_networking_secgroup_v2.default.id
}

resource "openstack_networking_port_v2" "web" {
  name               = "web"
  network_id         = openstack_networking_network_v2.shop.id
  security_group_ids = [openstack_networking_secgroup_v2.web.id]
  fixed_ip {
    subnet_id  = openstack_networking_subnet_v2.ipv4.id
    ip_address = "10.0.0.10"
  }
  allowed_address_pairs {
    ip_address  = "10.0.0.9"
    mac_address = "00:00:5e:00:01:01"
  }
  allowed_address_pairs {
    ip_address = "10.9.0.0/16"
  }
}

resource "openstack_networking_port_v2" "client" {
  network_id = openstack_networking_network_v2.shop.id
  fixed_ip {
    subnet_id = openstack_networking_subnet_v2.ipv6.id
  }
}

resource "openstack_networking_port_secgroup_associate_v2" "client" {
  port_id            = openstack_networking_port_v2.client.id
  security_group_ids = [openstack_networking_secgroup_v2.web.id]
}

data "openstack_networking_network_v2" "shop" {
  network_id = openstack_networking_port_v2.web.network_id
}

data "openstack_networking_subnet_v2" "ipv6" {
  subnet_id = openstack_networking_subnet_v2.ipv6.id
}

data "openstack_networking_port_v2" "web" {
  fixed_ip = openstack_networking_port_v2.web.all_fixed_ips[0]
}
