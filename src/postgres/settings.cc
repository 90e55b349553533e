#include "postgres/settings.h"

#include "postgres/server.h"

namespace shellcube::postgres {
namespace {

constexpr int kDefaultStreamedRows = 5'000'000;
constexpr int kMostStreamedRows = 9'000'000;  // With one to spare, they fit an answer.

Settings settings{.result_cache = true, .use_cubes = true};

}  // namespace

const Settings& CurrentSettings() { return settings; }

void DefineSettings() {
  DefineCustomStringVariable("shellcube.socket", "The coordinator's Unix socket.", nullptr,
                             &settings.socket, "", PGC_SIGHUP, GUC_SUPERUSER_ONLY, nullptr, nullptr,
                             nullptr);
  DefineCustomStringVariable(
      "shellcube.audit_directory", "The folder for the audit log, or empty for no log.", nullptr,
      &settings.audit_directory, "", PGC_POSTMASTER, GUC_SUPERUSER_ONLY, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("shellcube.result_cache", "Reuses earlier answers of the same epoch.",
                           nullptr, &settings.result_cache, true, PGC_USERSET, 0, nullptr, nullptr,
                           nullptr);
  DefineCustomBoolVariable("shellcube.use_cubes", "Answers from a mini-cube when one suffices.",
                           nullptr, &settings.use_cubes, true, PGC_USERSET, 0, nullptr, nullptr,
                           nullptr);
  DefineCustomIntVariable("shellcube.max_streamed_rows",
                          "The most facts that one scan may bring to PostgreSQL.", nullptr,
                          &settings.max_streamed_rows, kDefaultStreamedRows, 0, kMostStreamedRows,
                          PGC_USERSET, 0, nullptr, nullptr, nullptr);
  MarkGUCPrefixReserved("shellcube");
}

}  // namespace shellcube::postgres
