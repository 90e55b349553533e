#include "postgres/saved/own_sql.h"

#include "postgres/session/sharing.h"

extern "C" {
#include <catalog/objectaccess.h>
#include <catalog/pg_authid.h>
#include <executor/spi.h>
#include <parser/analyze.h>
}

namespace shellcube::postgres {
namespace {

// A definition names fact tables without their schemas, so that a stand-in can take their place.
constexpr const char* kDescribingPath = R"(pg_catalog, public, "shellcube private", pg_temp)";
// The functions that it calls may name the owner's objects in that way too.
constexpr const char* kMakingPath = R"(pg_catalog, "shellcube sources", public, "$user", pg_temp)";

// An error leaves the user and the settings for the abort to put back.
void As(Oid role, const char* search_path, absl::FunctionRef<void()> body) {
  Oid outer = InvalidOid;
  int context = 0;
  GetUserIdAndSecContext(&outer, &context);
  SetUserIdAndSecContext(role,
                         context | SECURITY_LOCAL_USERID_CHANGE | SECURITY_RESTRICTED_OPERATION);
  const int level = UseStandardSpelling();
  for (const auto& [name, value] : std::to_array<std::pair<const char*, const char*>>(
           {{"search_path", search_path},
            {"timezone", "UTC"},
            {"bytea_output", "hex"},
            {"lc_monetary", "C"},
            {"array_nulls", "on"},
            {"enable_bitmapscan", "off"},  // These two need a snapshot.
            {"enable_indexonlyscan", "off"},
            {"transform_null_equals", "off"},
            {"check_function_bodies", "off"}})) {
    set_config_option(name, value, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
  }
  body();
  AtEOXact_GUC(false, level);
  SetUserIdAndSecContext(outer, context);
}

auto Hooks() {
  return std::tie(post_parse_analyze_hook, planner_hook, ExecutorStart_hook, ExecutorRun_hook,
                  ExecutorFinish_hook, ExecutorEnd_hook, ExecutorCheckPerms_hook,
                  ProcessUtility_hook, object_access_hook, XactReadOnly);
}

}  // namespace

void AsExtension(absl::FunctionRef<void()> body) {
  const auto installed = std::apply([](auto... hooks) { return std::tuple(hooks...); }, Hooks());
  Hooks() = decltype(installed)();
  PG_TRY();
  {
    As(BOOTSTRAP_SUPERUSERID, kDescribingPath, [&] {
      PushActiveSnapshot(GetLatestSnapshot());
      body();
      PopActiveSnapshot();
    });
  }
  PG_FINALLY();
  {
    Hooks() = installed;
  }
  PG_END_TRY();
}

void AsOwner(Oid role, absl::FunctionRef<void()> body) { As(role, kMakingPath, body); }

Vector<OwnRow> RunOwn(const char* sql, std::initializer_list<const char*> parameters) {
  static absl::flat_hash_map<const char*, SPIPlanPtr> plans;
  Vector<Oid> types(parameters.size(), TEXTOID);
  Vector<Datum> values;
  Vector<char> nulls;
  for (const char* parameter : parameters) {
    values.push_back(parameter != nullptr ? CStringGetTextDatum(parameter) : 0);
    nulls.push_back(parameter != nullptr ? ' ' : 'n');
  }
  MemoryContext outer = CurrentMemoryContext;
  SPI_connect();
  if (!plans.contains(sql)) {
    SPIPlanPtr plan = SPI_prepare_cursor(sql, static_cast<int>(types.size()), types.data(),
                                         CURSOR_OPT_GENERIC_PLAN);
    SPI_keepplan(plan);
    plans[sql] = plan;
  }
  // Under any other, the records would make unrelated serializable transactions conflict.
  const bool is_unwatched =
      IsolationIsSerializable() && strstr(sql, R"(private".saved)") != nullptr;
  SPI_execute_snapshot(plans.at(sql), values.data(), nulls.data(),
                       is_unwatched ? SnapshotSelf : GetLatestSnapshot(), InvalidSnapshot,
                       /*read_only=*/false, /*fire_triggers=*/false, 0);
  Vector<OwnRow> rows = InContext(outer, [] {
    Vector<OwnRow> all(SPI_tuptable != nullptr ? SPI_processed : 0);
    for (std::size_t at = 0; at < all.size(); ++at) {
      for (int column = 1; column <= SPI_tuptable->tupdesc->natts; ++column)
        all[at].push_back(SPI_getvalue(SPI_tuptable->vals[at], SPI_tuptable->tupdesc, column));
    }
    return all;
  });
  SPI_finish();
  return rows;
}

void Execute(const char* sql) {
  SPI_connect();
  SPI_execute(sql, /*read_only=*/false, 0);
  SPI_finish();
}

}  // namespace shellcube::postgres
