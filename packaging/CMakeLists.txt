# What `cmake --install` and the Debian package hold besides the programs.
install(DIRECTORY bird prometheus grafana ${PROJECT_SOURCE_DIR}/bench/workloads ${PROJECT_SOURCE_DIR}/tools/wireshark
        DESTINATION ${CMAKE_INSTALL_DATADIR}/epochwall OPTIONAL)
install(FILES haproxy.cfg haproxy_probe.lua DESTINATION ${CMAKE_INSTALL_DATADIR}/epochwall)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)
install(FILES systemd/epochwall@.service systemd/epochwall-adopt.service systemd/epochwall.target
        systemd/epochwall-external@.service systemd/epochwall-bird@.service
        DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME epochwall.conf)
install(FILES systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-epochwall.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Epochwall maintainers <epochwall@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "overlay network whose stateful firewall changes rules under live traffic")
set(CPACK_PACKAGE_DESCRIPTION "The controller, relay and switch daemons, the simulated host, and the epochwall command.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server (>= 3.4), iproute2, nftables")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS bird2)
include(CPack)
