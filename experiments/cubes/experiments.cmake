# Include this at the end of CMakeLists.txt to build these programs.
foreach(program layouts distinct)
  add_executable(cube_${program} ${CMAKE_CURRENT_LIST_DIR}/${program}.cc)
  target_link_libraries(cube_${program} sc_allocator sc_cube sc_workload)
endforeach()
