# Gives an earlier release's build the precompiled header, which more than halves its time.
function(precompile_large_targets)
  if(TARGET precompiled)  # It has its own.
    target_compile_definitions(sc_base PRIVATE XXH_NO_INLINE_HINTS=1)  # -Og can't follow them.
    return()
  endif()
  foreach(target sc_base sc_cli sc_cluster sc_controller sc_cube sc_fragment sc_gateway sc_load
                 sc_node sc_proto sc_query shellcube_extension)
    # Its full path would be written into a header, and no other checkout's build could be reused.
    target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_FUNCTION_LIST_DIR})
    target_precompile_headers(${target} PRIVATE <precompiled.h>)
  endforeach()
endfunction()
cmake_language(DEFER CALL precompile_large_targets)
