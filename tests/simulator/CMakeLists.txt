epochwall_component(simulator PROGRAM epochwall-simulator DEPENDS epochwall_relay epochwall_sequencer epochwall_switch)

if(EPOCHWALL_MUTANTS)
  add_test(NAME simulator_mutants COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_mutants.sh $<TARGET_FILE:epochwall-simulator>)
elseif(EPOCHWALL_SANITIZE)
  add_test(NAME simulator COMMAND epochwall-simulator --seeds 64)
else()
  add_test(NAME simulator COMMAND epochwall-simulator --seeds 2000)
endif()
