shellcube_library(schema sc_base tomlplusplus::tomlplusplus)
