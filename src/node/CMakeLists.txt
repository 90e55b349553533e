shellcube_library(node sc_cluster sc_store CLI11::CLI11)
shellcube_program(shellcube-node sc_node)
