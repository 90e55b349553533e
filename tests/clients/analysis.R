# Prints the answers to a few dplyr pipelines. Arguments: the schema that holds `visits`.
# The connection comes from libpq's environment variables.
suppressMessages({
  library(DBI)
  library(dplyr)
})

connection <- dbConnect(RPostgreSQL::PostgreSQL(), dbname = Sys.getenv("PGDATABASE"))
visits <- tbl(connection, dbplyr::in_schema(commandArgs(TRUE)[1], "visits"))
show <- function(query) write.csv(collect(query), row.names = FALSE)

show(visits |>
  filter(sex == "F", year >= 2024, region %in% c("north", "south")) |>
  group_by(region, clinic) |>
  summarise(people = n_distinct(pid), cost = mean(cost, na.rm = TRUE), .groups = "drop") |>
  arrange(region, clinic))

show(visits |>
  mutate(band = case_when(age < 40 ~ "young", age < 65 ~ "middle", TRUE ~ "old")) |>
  count(band, smoker) |>
  arrange(band, smoker))

show(visits |>
  semi_join(filter(visits, dx == "A1"), by = "pid") |>
  anti_join(filter(visits, dx == "B2"), by = "pid") |>
  summarise(people = n_distinct(pid), middle = median(minutes, na.rm = TRUE)))

invisible(dbExecute(
  connection, "CREATE TEMPORARY TABLE kinds (dx, kind) AS VALUES ('A1', 'a'), ('A2', 'a'), ('B3', 'b')"
))
kinds <- tbl(connection, "kinds")
show(visits |> inner_join(kinds, by = "dx") |> filter(smoker) |> count(kind, sex) |> arrange(kind, sex))

show(visits |>
  group_by(pid) |>
  slice_min(day, n = 1) |>
  ungroup() |>
  count(region) |>
  arrange(region))

show(visits |>
  group_by(pid, sex) |>
  summarise(spent = sum(cost, na.rm = TRUE), .groups = "drop") |>
  group_by(sex) |>
  summarise(spent = mean(spent, na.rm = TRUE)) |>
  arrange(sex))

show(visits |> count(pid) |> count(n, name = "people") |> arrange(n))
show(visits |> distinct(region) |> arrange(region))
stopifnot(nrow(collect(head(visits, 3))) == 3)
