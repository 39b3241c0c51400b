# The target `programs` builds only what is installed: src/cli is `epochwall`, and src/NAME is `epochwall-NAME`.
file(GLOB programs CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*/main.cc)
list(TRANSFORM programs REPLACE ".*/([^/]+)/main.cc" "epochwall-\\1")
list(TRANSFORM programs REPLACE "-cli$" "")
add_custom_target(programs)
add_dependencies(programs ${programs})

# What `cmake --install` and the Debian package hold besides the programs.
install(DIRECTORY prometheus ${PROJECT_SOURCE_DIR}/bench/workloads ${PROJECT_SOURCE_DIR}/tools/wireshark
        DESTINATION ${CMAKE_INSTALL_DATADIR}/epochwall OPTIONAL)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)
install(FILES systemd/epochwall@.service systemd/epochwall.target DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME epochwall.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Epochwall maintainers <epochwall@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "overlay network whose stateful firewall changes rules under live traffic")
set(CPACK_PACKAGE_DESCRIPTION "The controller, relay and switch daemons, the simulated host, and the epochwall command.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server (>= 3.4)")
include(CPack)
