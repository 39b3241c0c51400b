add_subdirectory(datapath/load)
add_subdirectory(datapath/null_forwarder)
