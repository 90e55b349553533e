# Fails unless DBI finds `visits`, and can put a code list beside it. Arguments: its columns.
suppressMessages({
  library(DBI)
  library(dplyr)
})

connection <- dbConnect(RPostgreSQL::PostgreSQL(), dbname = Sys.getenv("PGDATABASE"))
stopifnot(dbExistsTable(connection, "visits"), dbExistsTable(connection, c("public", "visits")))
stopifnot(!dbExistsTable(connection, "doses"), "visits" %in% dbListTables(connection))
stopifnot(setequal(dbListFields(connection, "visits"), commandArgs(TRUE)))

list <- data.frame(dose = c("1", "10"), level = c("low", "high"))
doses <- copy_to(connection, list, "doses", temporary = FALSE)
stopifnot(dbExistsTable(connection, "doses"), dbListFields(connection, "doses") == names(list))
counts <- tbl(connection, "visits") |> inner_join(doses, by = "dose") |> count(level) |> collect()
stopifnot(setequal(counts$level, list$level), dbRemoveTable(connection, "doses"))
