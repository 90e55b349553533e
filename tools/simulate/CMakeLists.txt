# Its own objects come first, so they stand in for net/rpc.cc and for parts of the C library.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(shellcube-simulate ${sources})
target_include_directories(shellcube-simulate PRIVATE ..)
target_link_libraries(shellcube-simulate sc_node sc_controller sc_gateway sc_load ${CMAKE_DL_LIBS})
target_precompile_headers(shellcube-simulate REUSE_FROM precompiled)
set_target_properties(shellcube-simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
# A replaced function keeps its signature.
set_source_files_properties(machine/small_files.cc machine/threads_and_clocks.cc
                            PROPERTIES COMPILE_OPTIONS -Wno-unused-parameter)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS planted.cc)
file(READ planted.cc planted)
string(REGEX REPLACE "\"[ \n]+\"" "" planted "${planted}")
string(REGEX MATCHALL "_ZN[0-9A-Za-z_]+" wrapped "${planted}")
list(TRANSFORM wrapped PREPEND LINKER:--wrap=)
target_link_options(shellcube-simulate PRIVATE ${wrapped})

foreach(first RANGE 1 1201 100)
  add_test(NAME simulate.Simulation.SeedsFrom${first} COMMAND shellcube-simulate --seed ${first} --seeds 100)
endforeach()
# Each stops at the first seed that catches its bug, which is mostly among the first hundred.
function(shellcube_plant bug failure)
  add_test(NAME simulate.Catches.${bug} COMMAND shellcube-simulate --seeds 2000 --plant ${bug} --until ${failure})
endfunction()
shellcube_plant(commits-again "committed twice")
shellcube_plant(overtakes "committed after the later")
shellcube_plant(ignores-pins "clean-up left the pinned")
add_test(NAME simulate.Simulation.ASeedReplaysExactly COMMAND shellcube-simulate --seeds 10 --twice)
# From 32 nodes on, homes are placed otherwise, and a lost node is awaited.
add_test(NAME simulate.Simulation.FortyNodes COMMAND shellcube-simulate --seeds 3 --nodes 40)
add_test(NAME simulate.Simulation.AThousandNodes COMMAND shellcube-simulate --nodes 1000)
set_tests_properties(simulate.Simulation.AThousandNodes PROPERTIES COST 1000)  # So it starts first.
