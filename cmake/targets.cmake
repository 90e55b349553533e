include(GoogleTest)

# The precompiled headers: one for the product, and one for the unit tests.
set(SHELLCUBE_PRECOMPILED <precompiled.h> <base/format_once.h>)
include_directories(${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/cmake)
add_compile_options(-fpch-preprocess)  # For ccache.
file(CONFIGURE OUTPUT empty.cc CONTENT "")
foreach(target precompiled precompiled_for_tests)
  add_library(${target} OBJECT ${CMAKE_BINARY_DIR}/empty.cc)
  target_link_libraries(${target} PRIVATE protobuf::libprotobuf spdlog::spdlog)
  target_precompile_headers(${target} PRIVATE ${SHELLCUBE_PRECOMPILED})
endforeach()
target_link_libraries(precompiled_for_tests PRIVATE GTest::gmock_main)
target_precompile_headers(precompiled_for_tests PRIVATE <gmock/gmock.h>)

# shellcube_library(NAME DEPENDENCY...) builds this folder's sources, apart from main.cc, as
# sc_NAME, and tests/unit/NAME/*.cc as the program NAME_test.
function(shellcube_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(sources)
    add_library(sc_${name} STATIC ${sources})
    target_link_libraries(sc_${name} PUBLIC ${ARGN})
    target_precompile_headers(sc_${name} REUSE_FROM precompiled)
  else()
    add_library(sc_${name} INTERFACE)
    target_link_libraries(sc_${name} INTERFACE ${ARGN})
  endif()

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cc)
  if(tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
    target_link_libraries(${name}_test sc_${name} GTest::gmock_main ${RAPIDCHECK})
    target_precompile_headers(${name}_test REUSE_FROM precompiled_for_tests)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES)
  endif()
endfunction()

# shellcube_program(PROGRAM LIBRARY) links this folder's main.cc.
function(shellcube_program program library)
  file(GLOB main CONFIGURE_DEPENDS main.cc)
  if(main)
    add_executable(${program} ${main})
    # The thread sanitizer can excuse a packaged library only if that calls the sanitizer's own
    # `new`. So there the allocator is in base_test alone.
    if(NOT SHELLCUBE_SANITIZER STREQUAL thread)
      target_link_libraries(${program} sc_allocator)
    endif()
    target_link_libraries(${program} ${library})
    target_precompile_headers(${program} REUSE_FROM precompiled)
  endif()
endfunction()
