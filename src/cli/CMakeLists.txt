shellcube_library(cli sc_load CLI11::CLI11 indicators::indicators)
shellcube_program(shellcube sc_cli)
