shellcube_library(gateway sc_cluster CLI11::CLI11 PkgConfig::libpq)
shellcube_program(shellcube-gateway sc_gateway)
