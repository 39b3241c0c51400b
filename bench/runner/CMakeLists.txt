epochwall_component(bench DEPENDS epochwall_host epochwall_workload epochwall_cluster Boost::url)

# `epochwall demo` works outside the checkout, so its workload is compiled in.
set(demo_workload_file ${PROJECT_SOURCE_DIR}/bench/workloads/demo.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${demo_workload_file})
file(READ ${demo_workload_file} demo_workload)
file(CONFIGURE OUTPUT generated/demo_workload.inc CONTENT "R\"json(@demo_workload@)json\"\n" @ONLY)
target_include_directories(epochwall_bench PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
