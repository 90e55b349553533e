cmake_minimum_required(VERSION 3.28)
project(shellcube LANGUAGES C CXX)
set(SHELLCUBE_VERSION 0.5.0)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -g1)
# Programs get the libraries' -fPIC too, so that one precompiled header fits both.
add_compile_options(-fPIC)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64")
  # Every x86-64 server since 2009 has it. Without it, counting bits is a library call.
  add_compile_options(-mpopcnt)
endif()
# GCC reports a value moved out of std::expected as maybe uninitialized.
add_compile_options(-Wno-maybe-uninitialized)
# conda-forge's C++ library is configured for older systems, where timed waits follow the calendar.
add_compile_definitions(_GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT=1)
# A node loads only the libraries that it uses, which keeps an idle one small.
add_link_options(LINKER:--as-needed)

set(SHELLCUBE_SANITIZER "" CACHE STRING "address,undefined or thread")
if(SHELLCUBE_SANITIZER)
  add_compile_options(-fsanitize=${SHELLCUBE_SANITIZER} -fno-sanitize-recover=undefined
                      -fno-omit-frame-pointer)
  # Abseil doesn't compile with these three, and must keep the layout that its packaged half has.
  add_compile_options(-fno-sanitize=null,nonnull-attribute,returns-nonnull-attribute)
  add_compile_definitions(NDEBUG_SANITIZER)
  # Asio uses fences, which the thread sanitizer warns that it can't follow.
  add_compile_options(-Wno-tsan)
  add_link_options(-fsanitize=${SHELLCUBE_SANITIZER})
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

# Each folder may use only those before it. The explorer is early so that it can reach the cluster
# only through SQL.
foreach(folder proto base allocator explorer schema fragment query cube store net cluster load
               backup node controller gateway postgres cli)
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(tools)
add_subdirectory(experiments EXCLUDE_FROM_ALL)

# PostgreSQL has one thread.
if(SHELLCUBE_SANITIZER STREQUAL thread)
  set_target_properties(shellcube_extension PROPERTIES EXCLUDE_FROM_ALL ON)
endif()

# Everything but the unit tests.
add_custom_target(programs)
foreach(program shellcube shellcube-node shellcube-controller shellcube-gateway shellcube_extension
                shellcube-explorer shellcube-generate shellcube-workload shellcube-drive)
  if(TARGET ${program})
    add_dependencies(programs ${program})
  endif()
endforeach()
