shellcube_library(node sc_cluster sc_store absl::synchronization CLI11::CLI11)
shellcube_program(shellcube-node sc_node)
