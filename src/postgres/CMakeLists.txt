add_subdirectory(pure)

find_program(PG_CONFIG pg_config REQUIRED)
execute_process(COMMAND ${PG_CONFIG} --includedir-server OUTPUT_VARIABLE server_headers
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
# conda-forge's pg_config.h asks for <xlocale.h>, which glibc no longer has.
file(CONFIGURE OUTPUT shim/xlocale.h CONTENT "#include <locale.h>\n")

pkg_check_modules(ldap REQUIRED IMPORTED_TARGET ldap)

file(GLOB sources CONFIGURE_DEPENDS *.cc plan/*.cc bind/*.cc logical/*.cc lower/*.cc steps/*.cc
     compile/*.cc derived/*.cc execute/*.cc export/*.cc saved/*.cc session/*.cc supply/*.cc)
add_library(shellcube_extension MODULE ${sources})
target_include_directories(shellcube_extension SYSTEM PRIVATE ${server_headers}
                                                              ${CMAKE_CURRENT_BINARY_DIR}/shim)
target_compile_options(shellcube_extension PRIVATE -fno-strict-aliasing -fwrapv)
target_precompile_headers(shellcube_extension PRIVATE ${SHELLCUBE_PRECOMPILED} <postgres/server.h>)
target_link_libraries(shellcube_extension PRIVATE sc_postgres sc_schema sc_store PkgConfig::ldap rt)
set_target_properties(shellcube_extension PROPERTIES PREFIX "" OUTPUT_NAME shellcube
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

foreach(file shellcube.control shellcube--1.sql shellcube--1--2.sql shellcube--2--3.sql
             shellcube--3--4.sql shellcube--4--5.sql shellcube--5--6.sql)
  configure_file(${file} ${CMAKE_BINARY_DIR}/share/extension/${file} COPYONLY)
endforeach()
