# One project's resources, managed with the openstack.cloud collection. test_ansible.py sets the variables.
- hosts: localhost
  gather_facts: false
  tasks:
    - when: state == "present"
      block:
        - openstack.cloud.quota: {cloud: operator, name: shop, network: "{{ network_quota }}"}
        - openstack.cloud.network: {name: net, port_security_enabled: true, admin_state_up: "{{ is_network_up }}"}
        - openstack.cloud.subnet:
            name: sub
            network: net
            cidr: 10.0.0.0/24
            allocation_pool_start: 10.0.0.10
            allocation_pool_end: 10.0.0.99
            dns_nameservers: ["{{ address }}"]
            host_routes: [{destination: 10.1.0.0/16, nexthop: "{{ address }}"}]
          register: subnet
        - openstack.cloud.resource:
            service: network
            type: address_group
            attributes: {name: office, addresses: [10.2.0.0/16], description: "port {{ service_port }}"}
        - openstack.cloud.security_group:
            name: web
            security_group_rules:
              - {protocol: tcp, port_range_min: "{{ service_port }}", port_range_max: "{{ service_port }}",
                 remote_ip_prefix: 0.0.0.0/0}
              - {protocol: icmp, remote_ip_prefix: 10.0.0.0/8}
        - openstack.cloud.security_group: {name: database, description: "port {{ service_port }}"}
        - openstack.cloud.security_group_rule:
            {security_group: database, protocol: tcp, port_range_min: 5432, port_range_max: 5432, remote_group: web}
        - openstack.cloud.security_group_rule: {security_group: database, protocol: "112", remote_ip_prefix: 0.0.0.0/0}
        - openstack.cloud.port:
            name: vm
            network: net
            # The module reports a change on every run unless an item has all the fields that the API returns.
            fixed_ips: [{subnet_id: "{{ subnet.subnet.id }}", ip_address: "{{ address }}"}]
            security_groups: [web, database]
            allowed_address_pairs: [{ip_address: 10.9.0.0/16, mac_address: "fa:16:3e:00:00:01"}]

    - when: state == "absent"
      block:
        - openstack.cloud.port: {name: vm, state: absent}
        - openstack.cloud.security_group_rule:
            {security_group: database, protocol: "112", remote_ip_prefix: 0.0.0.0/0, state: absent}
        - openstack.cloud.security_group: {name: "{{ item }}", state: absent}
          loop: [web, database]
        - openstack.cloud.resource: {service: network, type: address_group, attributes: {name: office}, state: absent}
        - openstack.cloud.subnet: {name: sub, state: absent}
        - openstack.cloud.network: {name: net, state: absent}
        - openstack.cloud.quota: {cloud: operator, name: shop, state: absent}

    - when: state == "listed"
      block:
        - {openstack.cloud.project_info: {name: shop}, register: projects}
        - {openstack.cloud.networks_info: {name: net}, register: networks}
        - {openstack.cloud.subnets_info: {filters: {cidr: 10.0.0.0/24}}, register: subnets}
        - {openstack.cloud.port_info: {name: vm}, register: ports}
        - {openstack.cloud.security_group_info: {name: web}, register: security_groups}
        - {openstack.cloud.security_group_rule_info: {security_group: web, protocol: tcp}, register: rules}
        - ansible.builtin.assert:
            that:
              - networks.networks[0].project_id == projects.projects[0].id
              - networks.networks[0].subnet_ids == [subnets.subnets[0].id]
              - security_groups.security_groups[0].id in ports.ports[0].security_group_ids
              - rules.security_group_rules | map(attribute="port_range_min") | list == [service_port]
