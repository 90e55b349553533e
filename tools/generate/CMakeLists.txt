shellcube_library(generate sc_base CLI11::CLI11 Arrow::arrow_shared Parquet::parquet_shared)
target_include_directories(sc_generate PUBLIC ${PROJECT_SOURCE_DIR}/tools)
shellcube_program(shellcube-generate sc_generate)
