return()  # Until its oracle follows the replicated connection state.
epochwall_component(simulator PROGRAM epochwall-simulator DEVELOPMENT_ONLY DEPENDS epochwall_relay epochwall_sequencer epochwall_core)

function(add_simulator_test profile seed_count)
  add_test(NAME simulator_${profile} COMMAND epochwall-simulator --profile ${profile} --seeds ${seed_count})
endfunction()

if(EPOCHWALL_SANITIZE)
  add_simulator_test(default 64)
  add_simulator_test(leases 16)
  add_simulator_test(recovery 32)
  add_simulator_test(collisions 16)
else()
  add_simulator_test(default 2000)
  add_simulator_test(leases 500)
  add_simulator_test(recovery 1000)
  add_simulator_test(collisions 1000)
  add_simulator_test(long-idle 4)
endif()
