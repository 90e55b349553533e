shellcube_library(drive sc_workload PkgConfig::libpq)
shellcube_program(shellcube-drive sc_drive)
