shellcube_library(cli sc_backup sc_explorer CLI11::CLI11 indicators::indicators
                  PkgConfig::libpq)
# Commands register themselves, so nothing refers to their files.
shellcube_program(shellcube "$<LINK_LIBRARY:WHOLE_ARCHIVE,sc_cli>")
