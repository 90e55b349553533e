// What PostgreSQL loads by name.
#include "postgres/derived/commit.h"
#include "postgres/derived/statements.h"
#include "postgres/execute/direct_output.h"
#include "postgres/execute/estimates.h"
#include "postgres/execute/exact_doubles.h"
#include "postgres/execute/fallback.h"
#include "postgres/export/export.h"
#include "postgres/memory.h"
#include "postgres/plan/foreign_paths.h"
#include "postgres/plan/masked_filters.h"
#include "postgres/plan/planner_hook.h"
#include "postgres/plan/scan_entry.h"
#include "postgres/plan/small_counts.h"
#include "postgres/saved/capture.h"
#include "postgres/saved/id_columns.h"
#include "postgres/saved/making.h"
#include "postgres/saved/more_schemas.h"
#include "postgres/saved/source_flow.h"
#include "postgres/session/audit.h"
#include "postgres/session/changed_columns.h"
#include "postgres/session/comments.h"
#include "postgres/session/copy.h"
#include "postgres/session/data_dictionary.h"
#include "postgres/session/directory.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/dropped_columns.h"
#include "postgres/session/lifetime.h"
#include "postgres/session/locks.h"
#include "postgres/session/logins.h"
#include "postgres/session/rights_hooks.h"
#include "postgres/session/shared_views.h"
#include "postgres/session/sharing.h"
#include "postgres/session/site_secrets.h"
#include "postgres/session/stalled_client.h"
#include "postgres/session/statement.h"
#include "postgres/session/table_lists.h"
#include "postgres/session/views.h"
#include "postgres/session/wipe.h"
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
  InstallSchemaHook();
  InstallMemoryHook();
  InstallDerivedUtilityHook();
  InstallPlannerHook();
  InstallDerivedPlanHooks();
  InstallDraftLog();
  InstallScanPaths();
  InstallDirectOutput();
  InstallExport();
  InstallFallback();
  InstallStatementHooks();
  InstallEstimates();
  InstallChangedColumnsHooks();
  InstallTableListHook();
  InstallCommentsHook();
  InstallCopyHook();
  InstallLockHooks();
  InstallLifetimeHooks();
  InstallLoginHooks();
  InstallStalledClientHook();
  InstallRightsHooks();
  InstallPolicyHooks();
  InstallAuditHooks();
  InstallSiteSecretsHook();
  InstallTableVersions();
  InstallIdColumnHooks();
  InstallDerivedCommitAround(InstallCapture);
  InstallSourceFlow();
}

PG_FUNCTION_INFO_V1(shellcube_wrapper);
Datum shellcube_wrapper(FunctionCallInfo /*call*/) { return PointerGetDatum(NewWrapper()); }

PG_FUNCTION_INFO_V1(shellcube_derived_wrapper);
Datum shellcube_derived_wrapper(FunctionCallInfo /*call*/) {
  return PointerGetDatum(WithWrites(NewWrapper()));
}

PG_FUNCTION_INFO_V1(shellcube_scan);
Datum shellcube_scan(FunctionCallInfo /*call*/) {
  Raise(ERRCODE_INTERNAL_ERROR, "the planner left a call of shellcube.scan in the plan");
}

PG_FUNCTION_INFO_V1(shellcube_epoch);
Datum shellcube_epoch(FunctionCallInfo /*call*/) {
  return Entered([] { return UInt64GetDatum(StatementSnapshot().epoch()); });
}

// Under a limit on small counts the planner replaces it, wherever it means something.
PG_FUNCTION_INFO_V1(shellcube_masked);
Datum shellcube_masked(FunctionCallInfo /*call*/) {
  if (Entered([] { return LatestPolicies()->min_participants(); }) != 0)
    RefuseUnmasked("shellcube.masked() away from the aggregates that it marks");
  return BoolGetDatum(false);
}

PG_FUNCTION_INFO_V1(shellcube_min_participants);
Datum shellcube_min_participants(FunctionCallInfo /*call*/) {
  return Entered([] { return UInt32GetDatum(StatementPolicies().min_participants()); });
}

PG_FUNCTION_INFO_V1(shellcube_is_enough);
Datum shellcube_is_enough(FunctionCallInfo fcinfo) {
  return BoolGetDatum(IsEnough(PG_GETARG_INT64(0), PG_GETARG_INT32(1)));
}

PG_FUNCTION_INFO_V1(shellcube_leaves_out_groups);
Datum shellcube_leaves_out_groups(FunctionCallInfo fcinfo) {
  TellOfLeftOutGroups(PG_GETARG_INT32(0));
  return Int64GetDatum(0);
}

PG_FUNCTION_INFO_V1(shellcube_may_see_comment);
Datum shellcube_may_see_comment(FunctionCallInfo fcinfo) {
  return BoolGetDatum(Entered(
      [&] { return MaySeeComment(PG_GETARG_OID(0), PG_GETARG_OID(1), PG_GETARG_INT32(2)); }));
}

PG_FUNCTION_INFO_V1(shellcube_share);
Datum shellcube_share(FunctionCallInfo fcinfo) {
  return Entered([&] {
    const auto ids = PG_NARGS() > 2 ? std::optional(PG_GETARG_DATUM(2)) : std::nullopt;
    return TextDatum(Share(PG_GETARG_OID(0), NameStr(*PG_GETARG_NAME(1)), ids,
                           {.check = CheckSharedAs, .settle = SettleDoubt}));
  });
}

PG_FUNCTION_INFO_V1(shellcube_unshare);
Datum shellcube_unshare(FunctionCallInfo fcinfo) {
  Entered([&] { Unshare(NameStr(*PG_GETARG_NAME(0)), NameStr(*PG_GETARG_NAME(1))); });
  return 0;
}

#define SC_FUNCTION(name, function)                 \
  PG_FUNCTION_INFO_V1(name);                        \
  Datum name(FunctionCallInfo call) {               \
    return Entered([&] { return function(call); }); \
  }

SC_FUNCTION(shellcube_add_double, AddDouble)
SC_FUNCTION(shellcube_add_moments, AddMoments)
SC_FUNCTION(shellcube_add_unrounded, AddUnrounded)
SC_FUNCTION(shellcube_finish_doubles, FinishDoubles)
SC_FUNCTION(shellcube_unrounded, Unrounded)
SC_FUNCTION(shellcube_times, UnroundedTimes)
SC_FUNCTION(shellcube_is_apart, IsApart)
SC_FUNCTION(shellcube_try_directory, TryDirectory)
SC_FUNCTION(shellcube_hold_schema, HoldSchema)
SC_FUNCTION(shellcube_unsaved, ListUnsaved)
SC_FUNCTION(shellcube_take_over, TakeOver)
SC_FUNCTION(shellcube_clear_saved, ClearSaved)
SC_FUNCTION(shellcube_drop_formers, DropSavedFormers)
SC_FUNCTION(shellcube_copy_rows, CopyLocalRows)
SC_FUNCTION(shellcube_run_as, RunAs)
SC_FUNCTION(shellcube_lock_rows, LockSavedRows)
SC_FUNCTION(shellcube_clear_rows, ClearSavedRows)
SC_FUNCTION(shellcube_change_rows, ChangeSavedRows)
SC_FUNCTION(shellcube_clear_settings, ClearSavedSettings)
SC_FUNCTION(shellcube_note_copy, NoteCopy)

PG_FUNCTION_INFO_V1(shellcube_hash_of);
Datum shellcube_hash_of(FunctionCallInfo fcinfo) {
  return UInt32GetDatum(HashOfObject(PG_GETARG_OID(0)));
}

PG_FUNCTION_INFO_V1(shellcube_wipe_deleted);
Datum shellcube_wipe_deleted(FunctionCallInfo fcinfo) {
  return Entered([&] { return TransactionIdGetDatum(WipeDeleted(PG_GETARG_TRANSACTIONID(0))); });
}

PG_FUNCTION_INFO_V1(shellcube_dropped_column);
Datum shellcube_dropped_column(FunctionCallInfo fcinfo) {
  RaiseColumnIsDropped(PG_ARGISNULL(1) ? "" : TextDatumGetCString(PG_GETARG_DATUM(1)));
}

PG_FUNCTION_INFO_V1(shellcube_with_field);
Datum shellcube_with_field(FunctionCallInfo fcinfo) {
  RaiseColumnIsDropped(psprintf("dropped " INT64_FORMAT, PG_GETARG_INT64(1)));
}

PG_FUNCTION_INFO_V1(shellcube_make_view);
Datum shellcube_make_view(FunctionCallInfo fcinfo) {
  return Entered([&] { return TextDatum(MakeView(TextOf(PG_GETARG_DATUM(0)))); });
}

PG_FUNCTION_INFO_V1(shellcube_announce_changes);
Datum shellcube_announce_changes(FunctionCallInfo /*call*/) {
  AnnounceChanges();
  PG_RETURN_VOID();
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
SC_LISTING(shellcube_derived_tables, ListDerivedTables)
SC_LISTING(shellcube_releases, ListReleases)
SC_LISTING(shellcube_dictionary, ListDataDictionary)

PG_FUNCTION_INFO_V1(shellcube_find_members);
Datum shellcube_find_members(FunctionCallInfo fcinfo) {
  Entered([&] {
    FindMembers(Listing(fcinfo), TextOf(PG_GETARG_DATUM(0)), TextOf(PG_GETARG_DATUM(1)),
                PG_GETARG_INT32(2));
  });
  return 0;
}
}
