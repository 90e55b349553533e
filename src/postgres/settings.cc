#include "postgres/settings.h"

#include <array>

#include "postgres/server.h"
#include "proto/cuboid.pb.h"

namespace shellcube::postgres {
namespace {

// A piece then takes 18 MB, a few times over on its way, which the smallest gateway has.
constexpr int kPieceValues = 2'000'000;

// PostgreSQL fetches and sorts or joins so many in a tenth of a second, and an exchange is heavy
// work.
constexpr int kRepartitionRows = 100'000;

// In the order of pb::Strategy.
constexpr auto kStrategies = std::to_array<config_enum_entry>({
    {.name = "auto", .val = pb::STRATEGY_AUTO},
    {.name = "all_groups", .val = pb::STRATEGY_ALL_GROUPS},
    {.name = "first_values", .val = pb::STRATEGY_FIRST_VALUES},
    {.name = "prune", .val = pb::STRATEGY_PRUNE},
    {.name = "exchange", .val = pb::STRATEGY_EXCHANGE},
    {.name = "passes", .val = pb::STRATEGY_PASSES},
    {.name = "hashes", .val = pb::STRATEGY_HASHES},
    {},
});

Settings settings{.result_cache = true, .use_cubes = true};

}  // namespace

const Settings& CurrentSettings() { return settings; }

const char* NameOfStrategy(int strategy) { return kStrategies.at(strategy).name; }

void DefineSettings() {
  DefineCustomStringVariable("shellcube.socket", "The coordinator's Unix socket.", nullptr,
                             &settings.socket, "", PGC_SIGHUP, GUC_SUPERUSER_ONLY, nullptr, nullptr,
                             nullptr);
  DefineCustomStringVariable(
      "shellcube.audit_directory", "The folder for the audit log, or empty for no log.", nullptr,
      &settings.audit_directory, "", PGC_POSTMASTER, GUC_SUPERUSER_ONLY, nullptr, nullptr, nullptr);
  DefineCustomStringVariable("shellcube.release",
                             "The named release to read, or empty for the latest epoch.", nullptr,
                             &settings.release, "", PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("shellcube.result_cache", "Reuses earlier answers of the same epoch.",
                           nullptr, &settings.result_cache, true, PGC_USERSET, 0, nullptr, nullptr,
                           nullptr);
  DefineCustomBoolVariable("shellcube.use_cubes", "Answers from a mini-cube when one suffices.",
                           nullptr, &settings.use_cubes, true, PGC_USERSET, 0, nullptr, nullptr,
                           nullptr);
  // Forcing one gains nothing in use, since `auto` chooses by the sizes at hand. Do it to test a
  // strategy on a small table, or to time it against the choice. See journal/top-n.md.
  DefineCustomEnumVariable("shellcube.strategy", "How a scan's groups become its answer.", nullptr,
                           &settings.strategy, pb::STRATEGY_AUTO, kStrategies.data(), PGC_USERSET,
                           0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "shellcube.max_streamed_rows", "The most facts that one scan may bring to PostgreSQL.",
      "With -1, a plain SELECT may bring 5 million, and an extract any number.",
      &settings.max_streamed_rows, -1, -1, INT_MAX, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("shellcube.max_extract_rows",
                          "The same limit, for an administrator to impose.",
                          "With -1 there is none.", &settings.max_extract_rows, -1, -1, INT_MAX,
                          PGC_SUSET, 0, nullptr, nullptr, nullptr);
  // Lowering it only costs requests. Do it to test pieces on a small table.
  DefineCustomIntVariable("shellcube.piece_values", "How many values are fetched at a time.",
                          nullptr, &settings.piece_values, kPieceValues, 1, kPieceValues,
                          PGC_USERSET, 0, nullptr, nullptr, nullptr);
  // Lower it to test exchanges on a small table. See journal/repartitioning.md.
  DefineCustomIntVariable(
      "shellcube.repartition_rows",
      "Joins and windows across participants stay on the nodes from so many rows.", nullptr,
      &settings.repartition_rows, kRepartitionRows, 0, INT_MAX, PGC_USERSET, 0, nullptr, nullptr,
      nullptr);
  DefineCustomIntVariable(
      "shellcube.backend_memory_mib", "What all backends together may hold for requests.", nullptr,
      &settings.backend_memory_mib, INT_MAX, 1, INT_MAX, PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  MarkGUCPrefixReserved("shellcube");
}

}  // namespace shellcube::postgres
