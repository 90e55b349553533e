#include "postgres/export/export.h"

#include "postgres/execute/fallback.h"
#include "postgres/execute/plan_nodes.h"
#include "postgres/execute/scan.h"
#include "postgres/export/sender.h"
#include "postgres/session/statement.h"

extern "C" {
#include <commands/defrem.h>
#include <common/hashfn.h>
}

namespace shellcube::postgres {
namespace {

ExecutorRun_hook_type next_run = nullptr;

struct Receiver {
  DestReceiver methods;
  ExportSender* sender;
  MemoryContext row_memory;
  const QueryDesc* query = nullptr;
  std::uint64_t definition = 0;  // A checksum of the query, with its views spelt out.
  int part = 0;
  int parts = 1;
};
Receiver* running = nullptr;

void Start(DestReceiver* self, int /*operation*/, TupleDesc /*columns*/) {
  const auto& receiver = *reinterpret_cast<Receiver*>(self);
  export_stream::Header& header = receiver.sender->header();
  const Snapshot& snapshot = Entered([] { return std::cref(StatementSnapshot()); });
  const std::uint64_t policies = Entered([] { return Checksum(StatementPolicies().bytes()); });
  header.version =
      hash_combine64(hash_combine64(snapshot.version(), policies), receiver.definition);
  header.epoch = snapshot.epoch();
}

bool Receive(TupleTableSlot* row, DestReceiver* self) {
  const auto& receiver = *reinterpret_cast<Receiver*>(self);
  MemoryContext outer = MemoryContextSwitchTo(receiver.row_memory);
  Entered([&] { receiver.sender->Add(row); });
  MemoryContextSwitchTo(outer);
  MemoryContextReset(receiver.row_memory);
  return true;
}

void ReadOptions(const CopyStmt& copy, Receiver& receiver) {
  for (auto* option : Each<DefElem>(copy.options)) {
    const std::string_view name = option->defname;
    if (name == "part" || name == "parts") {
      (name == "part" ? receiver.part : receiver.parts) = defGetInt32(option);
    } else if (name != "format") {
      Raise(ERRCODE_SYNTAX_ERROR,
            psprintf("FORMAT shellcube has no option \"%s\"", option->defname));
    }
  }
  if (receiver.part < 0 || receiver.part >= receiver.parts)
    Raise(ERRCODE_INVALID_PARAMETER_VALUE, "PART must be from 0 to one less than PARTS");
  if (copy.filename != nullptr || whereToSendOutput != DestRemote || running != nullptr)
    Raise(ERRCODE_FEATURE_NOT_SUPPORTED, "FORMAT shellcube is only for COPY TO STDOUT");
}

// Whether every session that reads one version of the cluster gets the same rows.
bool IsAlikeInAllSessions(Query& query) {
  const auto reads_own_table = [](this auto self, Node* node) -> bool {
    const auto* entry = As<RangeTblEntry>(node);
    if (entry == nullptr) return AnyChildWithQueries(node, self, QTW_EXAMINE_RTES_BEFORE);
    return entry->rtekind == RTE_RELATION && entry->relkind != RELKIND_FOREIGN_TABLE;
  };
  Node* node = AsNode(&query);
  return IsRepeatable(node) && !contain_mutable_functions(node) && !reads_own_table(node);
}

// The reader of each result, if the plan only passes on the scan's columns.
std::optional<Vector<std::size_t>> PlainColumns(const Scan& scan, const Plan& plan) {
  Vector<std::size_t> positions;
  for (const auto* target : Each<TargetEntry>(plan.targetlist)) {
    const auto* var = As<Var>(target->expr);
    const auto position = var != nullptr ? scan.ReaderOf(var->varattno) : std::nullopt;
    if (!position || target->resjunk) return std::nullopt;
    positions.push_back(*position);
  }
  return plan.qual == NIL ? std::optional(positions) : std::nullopt;
}

// False if it has left the rows to the executor.
bool SendScan(QueryDesc& query, Receiver& receiver) {
  Scan* scan = ScanIn(query.planstate);
  if (scan == nullptr) return false;
  export_stream::Header& header = receiver.sender->header();
  if (receiver.parts > 1) scan->ExpectTwins();
  const bool is_large = scan->ComesInPieces();
  header.total_rows = query.planstate->plan->qual == NIL ? scan->TotalRows() : 0;
  // A subquery may choose among ties by itself in each session.
  if (is_large && query.plannedstmt->subplans == NIL && receiver.parts > 1) {
    header.parts = receiver.parts;
    scan->KeepPart(receiver.part, receiver.parts);
    ForgoFallback(query);
  }
  const auto positions = PlainColumns(*scan, *query.planstate->plan);
  if (!positions) return false;
  ForgoFallback(query);
  Start(&receiver.methods, query.operation, query.tupDesc);
  Vector<const Reader*> readers(positions->size());
  while (const std::optional<Scan::Table> table = scan->NextTable()) {
    std::ranges::transform(*positions, readers.begin(),
                           [&](auto at) { return table->readers[at]; });
    receiver.sender->Add(readers, table->row);
  }
  return true;
}

void Run(QueryDesc* query, ScanDirection direction, uint64 count) {
  const auto send = [&] {
    return InContext(query->estate->es_query_cxt, [&] { return SendScan(*query, *running); });
  };
  if (running == nullptr || running->query != query || !Entered(send))
    next_run(query, direction, count);
}

Query& QueryOf(const PlannedStmt& statement, const char* source) {
  RawStmt* raw = makeNode(RawStmt);
  raw->stmt = Copy(castNode(CopyStmt, statement.utilityStmt)->query);
  raw->stmt_location = statement.stmt_location;
  raw->stmt_len = statement.stmt_len;
  const List* queries = pg_analyze_and_rewrite_fixedparams(raw, source, nullptr, 0, nullptr);
  if (list_length(queries) != 1 || Nth<Query>(queries, 0)->commandType != CMD_SELECT)
    Raise(ERRCODE_FEATURE_NOT_SUPPORTED, "only a SELECT can be exported");
  return *Nth<Query>(queries, 0);
}

}  // namespace

bool IsExport(const CopyStmt& copy) {
  return !copy.is_from && std::ranges::any_of(Each<DefElem>(copy.options), [](DefElem* option) {
    return strcmp(option->defname, "format") == 0 && strcmp(defGetString(option), "shellcube") == 0;
  });
}

std::uint64_t Export(const PlannedStmt& statement, const char* source) {
  auto& receiver = *New<Receiver>(Receiver{
      .methods = {.receiveSlot = Receive,
                  .rStartup = Start,
                  .rShutdown = [](DestReceiver*) {},
                  .mydest = DestCopyOut},
      .sender = Own<ExportSender>(),
      .row_memory =
          AllocSetContextCreate(CurrentMemoryContext, "shellcube export", ALLOCSET_DEFAULT_SIZES)});
  ReadOptions(*castNode(CopyStmt, statement.utilityStmt), receiver);
  Query& select = QueryOf(statement, source);
  if (!IsAlikeInAllSessions(select)) receiver.parts = 1;
  if (receiver.parts > 1) receiver.definition = Checksum(nodeToString(&select));
  PlannedStmt* plan = pg_plan_query(&select, source, 0, nullptr);
  PushCopiedSnapshot(GetActiveSnapshot());
  UpdateActiveSnapshotCommandId();
  QueryDesc* query = CreateQueryDesc(plan, source, GetActiveSnapshot(), nullptr, &receiver.methods,
                                     nullptr, nullptr, 0);
  receiver.query = query;
  ExecutorStart(query, 0);
  receiver.sender->Describe(query->tupDesc);
  running = &receiver;
  PG_TRY();
  {
    ExecutorRun(query, ForwardScanDirection, 0);
  }
  PG_FINALLY();
  {
    running = nullptr;
  }
  PG_END_TRY();
  ExecutorFinish(query);
  ExecutorEnd(query);
  FreeQueryDesc(query);
  PopActiveSnapshot();
  receiver.sender->Finish();
  return receiver.sender->rows();
}

void InstallExport() { next_run = ReplaceHook(ExecutorRun_hook, Run, standard_ExecutorRun); }

}  // namespace shellcube::postgres
