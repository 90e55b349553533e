shellcube_library(gateway sc_cluster CLI11::CLI11)
shellcube_program(shellcube-gateway sc_gateway)
