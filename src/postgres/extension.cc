// What PostgreSQL loads by name.
#include "postgres/execute/direct_output.h"
#include "postgres/execute/estimates.h"
#include "postgres/execute/fallback.h"
#include "postgres/export/export.h"
#include "postgres/plan/foreign_paths.h"
#include "postgres/plan/planner_hook.h"
#include "postgres/plan/scan_entry.h"
#include "postgres/session/audit.h"
#include "postgres/session/copy.h"
#include "postgres/session/new_columns.h"
#include "postgres/session/rights.h"
#include "postgres/session/statement.h"
#include "postgres/session/table_lists.h"
#include "postgres/session/views.h"
#include "postgres/settings.h"
#include "postgres/supply/table_versions.h"

using namespace shellcube::postgres;  // NOLINT(google-build-using-namespace): entries have C names.

extern "C" {

PG_MODULE_MAGIC;

void _PG_init() {
  if (!process_shared_preload_libraries_in_progress) {
    Raise(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
          "shellcube must be loaded when the server starts", "Add it to shared_preload_libraries.");
  }
  DefineSettings();
  InstallPlannerHook();
  InstallScanPaths();
  InstallDirectOutput();
  InstallExport();
  InstallFallback();
  InstallStatementHooks();
  InstallEstimates();
  InstallNewColumnsHooks();
  InstallTableListHook();
  InstallCopyHook();
  InstallFetchHook();
  InstallAuditHooks();
  InstallTableVersions();
}

PG_FUNCTION_INFO_V1(shellcube_wrapper);
Datum shellcube_wrapper(FunctionCallInfo /*call*/) { return PointerGetDatum(NewWrapper()); }

PG_FUNCTION_INFO_V1(shellcube_scan);
Datum shellcube_scan(FunctionCallInfo /*call*/) {
  Raise(ERRCODE_INTERNAL_ERROR, "the planner left a call of shellcube.scan in the plan");
}

PG_FUNCTION_INFO_V1(shellcube_epoch);
Datum shellcube_epoch(FunctionCallInfo /*call*/) {
  return Entered([] { return UInt64GetDatum(StatementSnapshot().epoch()); });
}

#define SC_LISTING(name, function)             \
  PG_FUNCTION_INFO_V1(name);                   \
  Datum name(FunctionCallInfo call) {          \
    Entered([&] { function(Listing(call)); }); \
    return 0;                                  \
  }

SC_LISTING(shellcube_tables, ListTables)
SC_LISTING(shellcube_columns, ListColumns)
SC_LISTING(shellcube_groups, ListGroups)
SC_LISTING(shellcube_batches, ListBatches)
SC_LISTING(shellcube_nodes, ListNodes)
SC_LISTING(shellcube_queries, ListQueries)
SC_LISTING(shellcube_cuboids, ListCuboids)
SC_LISTING(shellcube_releases, ListReleases)
}
