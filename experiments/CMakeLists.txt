# Each is built only when named, as in `ninja -C build scan_replay`. Being listed here lets
# clang-tidy check it against today's source.
function(experiment name source)
  add_executable(${name} ${source})
  target_link_libraries(${name} sc_allocator CLI11::CLI11 ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

experiment(cube_layouts cubes/layouts.cc sc_cube sc_workload)
experiment(cube_choose cubes/choose.cc sc_cluster)
experiment(cube_distinct cubes/distinct.cc sc_cube sc_workload)
experiment(paging_policies paging/policies.cc)
experiment(placement_replicas placement/compare.cc sc_controller)
experiment(placement_by_hierarchy placement/by_hierarchy.cc sc_query)
experiment(tree_simulation query_path/tree_simulation.cc sc_cluster)
experiment(merge_replies query_path/merge_replies.cc sc_query)
experiment(scan_replay scan_replay/scan_replay.cc sc_query)
experiment(node_replay scan_replay/node_replay.cc sc_query)
experiment(sets_replay scan_replay/sets_replay.cc sc_query)
experiment(steps steps.cc sc_query)

add_library(few_groups OBJECT scan_replay/few_groups.cc)
target_include_directories(few_groups PRIVATE scan_replay)
target_link_libraries(few_groups sc_query)

find_package(roaring CONFIG QUIET)
if(roaring_FOUND)
  experiment(row_sets scan_replay/row_sets.cc sc_query roaring::roaring)
endif()
