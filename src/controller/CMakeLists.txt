shellcube_library(controller sc_cluster CLI11::CLI11)
shellcube_program(shellcube-controller sc_controller)
