shellcube_library(postgres sc_query)
