epochwall_component(model PROGRAM epochwall-model DEVELOPMENT_ONLY DEPENDS epochwall_common)

if(NOT EPOCHWALL_SANITIZE)
  add_test(NAME model_random COMMAND epochwall-model random --seeds 10000)
  add_test(NAME model_exhaustive COMMAND epochwall-model exhaustive --hosts 2 --depth 3)
  add_test(NAME model_broken_variants COMMAND epochwall-model --broken-variants random --seeds 1000000)
  add_test(NAME model_pins COMMAND epochwall-model pins --seeds 100000)
  add_test(NAME model_broken_pins COMMAND epochwall-model --broken-variants pins --seeds 1000000)
endif()
