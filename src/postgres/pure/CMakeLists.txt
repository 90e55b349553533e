shellcube_library(postgres sc_base)
