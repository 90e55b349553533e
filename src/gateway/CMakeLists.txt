shellcube_library(gateway sc_cluster sc_store CLI11::CLI11 PkgConfig::libpq)
# The rest of that library would bring Arrow with it.
target_sources(sc_gateway PRIVATE ../load/label_book.cc)
shellcube_program(shellcube-gateway sc_gateway)
