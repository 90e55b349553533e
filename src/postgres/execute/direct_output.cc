#include "postgres/execute/direct_output.h"

#include "postgres/execute/fallback.h"
#include "postgres/execute/plan_nodes.h"
#include "postgres/execute/result_column.h"
#include "postgres/execute/scan.h"
#include "postgres/pure/row_order.h"

extern "C" {
#include <libpq/libpq.h>
#include <libpq/protocol.h>
#include <mb/pg_wchar.h>
#include <tcop/pquery.h>
}

namespace shellcube::postgres {
namespace {

// More are left to the executor, whose sort can be interrupted, and spills to disk.
constexpr std::size_t kMostRows = 1 << 20;
// Several full TLS records, and still in the cache when they are encrypted.
constexpr int kBlockBytes = 128 << 10;
constexpr std::size_t kRowsAhead = 8;  // Enough to hide a miss of the second cache.

ExecutorRun_hook_type next_run = nullptr;

// [Limit] [Sort] Scan.
struct SimplePlan {
  Scan* scan = nullptr;
  const List* targets = NIL;  // The scan's, which are all Vars.
  const Sort* sort = nullptr;
  std::size_t offset = 0;
  std::size_t count = kMostRows;
};

// Whether the client asks for all the rows at once, as text in the server's encoding, and nothing
// watches the executor.
bool WantsPlainRows(const QueryDesc& query, ScanDirection direction, uint64 count) {
  const CommandDest destination = query.dest->mydest;
  if (query.operation != CMD_SELECT || !ScanDirectionIsForward(direction) || count != 0 ||
      (destination != DestRemote && destination != DestRemoteExecute) || query.already_executed ||
      query.instrument_options != 0 || query.totaltime != nullptr || ActivePortal == nullptr ||
      ActivePortal->queryDesc != &query || pg_get_client_encoding() != GetDatabaseEncoding()) {
    return false;
  }
  // A named portal may be rewound, or go on as a cursor.
  if (ActivePortal->name[0] != '\0') return false;
  const int columns = ActivePortal->formats == nullptr ? 0 : query.tupDesc->natts;
  return std::ranges::all_of(std::span(ActivePortal->formats, columns), std::logical_not());
}

// False unless the clause is absent or a constant that needs no error.
bool ReadBound(Node* clause, std::size_t& bound) {
  if (clause == nullptr) return true;
  const auto* constant = As<Const>(clause);
  if (constant == nullptr || constant->constisnull || DatumGetInt64(constant->constvalue) < 0) {
    return false;
  }
  bound = std::min<std::size_t>(DatumGetInt64(constant->constvalue), kMostRows);
  return true;
}

std::optional<SimplePlan> AsSimplePlan(PlanState* node) {
  SimplePlan plan;
  if (IsA(node->plan, Limit)) {
    const auto* limit = castNode(Limit, node->plan);
    if (limit->limitOption != LIMIT_OPTION_COUNT || !ReadBound(limit->limitOffset, plan.offset) ||
        !ReadBound(limit->limitCount, plan.count) || plan.count == 0) {
      return std::nullopt;
    }
    node = outerPlanState(node);
  }
  if (IsA(node->plan, Sort)) {
    plan.sort = castNode(Sort, node->plan);
    node = outerPlanState(node);
  }
  plan.scan = IsA(node, CustomScanState) ? ScanIn(node) : nullptr;
  plan.targets = node->plan->targetlist;
  const auto is_column = [&](const TargetEntry* target) {
    const auto* var = As<Var>(AsNode(target->expr));
    return var != nullptr && plan.scan->ReaderOf(var->varattno).has_value();
  };
  if (plan.scan == nullptr || node->plan->qual != NIL ||
      !std::ranges::all_of(Each<TargetEntry>(plan.targets), is_column)) {
    return std::nullopt;
  }
  return plan;
}

// One table of the answer. Rows are numbered through all of them.
struct Table {
  std::size_t first_row = 0;
  Vector<ResultColumn> columns;  // For each target.
};

class Output {
 public:
  Output(QueryDesc& query, const SimplePlan& plan) : query_(query), plan_(plan) {}

  // False if it has left everything to the executor.
  bool Send() {
    if (plan_.scan->ComesInPieces()) return false;
    const Vector<Scan::Table> tables = plan_.scan->Tables();
    for (const Scan::Table& table : tables) rows_ += table.row.table->rows;
    if (rows_ > kMostRows) return false;
    std::size_t first_row = 0;
    for (const auto& [readers, row] : tables) {
      Table& table = tables_.emplace_back(std::exchange(first_row, first_row + row.table->rows));
      for (const auto* target : Each<TargetEntry>(plan_.targets)) {
        const auto* var = As<Var>(AsNode(target->expr));
        table.columns.emplace_back(*readers[var->varattno - 1], row, var->vartype);
      }
    }
    auto& keys = *Own<std::vector<SortKey>>(plan_.sort != nullptr ? plan_.sort->numCols : 0);
    for (const auto& [index, key] : std::views::enumerate(keys)) {
      if (!Rank(index, key)) return false;
    }
    const auto& order = *Own<std::vector<std::uint32_t>>(SortRows(keys, rows_));
    keys.clear();
    const auto rest = std::span(order).subspan(std::min(plan_.offset, rows_));
    SendRows(rest.first(std::min(plan_.count, rest.size())));
    return true;
  }

 private:
  bool Rank(std::ptrdiff_t index, SortKey& key) const {
    const Sort& sort = *plan_.sort;
    const int target = sort.sortColIdx[index] - 1;
    const TypeCacheEntry* type =
        lookup_type_cache(exprType(AsNode(Nth<TargetEntry>(plan_.targets, target)->expr)),
                          TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
    key.descending = sort.sortOperators[index] == type->gt_opr;
    key.nulls_first = sort.nullsFirst[index];
    return (key.descending || sort.sortOperators[index] == type->lt_opr) &&
           std::ranges::all_of(tables_, [&](const Table& table) {
             const ResultColumn& column = table.columns[target];
             return column.AppendRanks(sort.collations[index], key.column) &&
                    column.RanksAs(tables_.front().columns[target]);
           });
  }

  [[nodiscard]] const Table& TableOf(std::size_t row) const {
    return *std::prev(std::ranges::upper_bound(tables_, row, {}, &Table::first_row));
  }

  void SendRows(std::span<const std::uint32_t> rows) {
    for (const auto* target : Each<TargetEntry>(query_.planstate->plan->targetlist)) {
      if (!target->resjunk) shown_.push_back(target->resno - 1);
    }
    query_.already_executed = true;
    ForgoFallback(query_);
    query_.dest->rStartup(query_.dest, query_.operation, query_.tupDesc);
    StringInfoData block;
    initStringInfo(&block);
    EState* const state = query_.estate;
    MemoryContext outer = MemoryContextSwitchTo(GetPerTupleMemoryContext(state));
    for (std::size_t i = 0; i < rows.size(); ++i) {
      if (plan_.sort != nullptr && i + kRowsAhead < rows.size()) Prefetch(rows[i + kRowsAhead]);
      WriteRow(rows[i], block);
      if (block.len < kBlockBytes && i + 1 < rows.size()) continue;
      // This call adds no length, so it takes any number of whole messages.
      pq_putmessage_v2(block.data[0], block.data + 1, block.len - 1);
      resetStringInfo(&block);
      ResetPerTupleExprContext(state);
      CHECK_FOR_INTERRUPTS();
    }
    MemoryContextSwitchTo(outer);
    query_.dest->rShutdown(query_.dest);
    state->es_processed = state->es_total_processed = rows.size();
  }

  void Prefetch(std::size_t row) const {
    const Table& table = TableOf(row);
    for (const ResultColumn& column : table.columns) column.Prefetch(row - table.first_row);
  }

  void WriteRow(std::size_t row, StringInfoData& out) const {
    struct [[gnu::packed]] Header {
      char type = PqMsg_DataRow;
      std::uint32_t length = 0;  // Of all but the type.
      std::uint16_t fields = 0;
    };
    const int start = out.len;
    enlargeStringInfo(&out, sizeof(Header));
    out.len += sizeof(Header);
    const Table& table = TableOf(row);
    for (const int target : shown_) table.columns[target].Write(row - table.first_row, out);
    const Header header{.length = pg_hton32(out.len - start - 1),
                        .fields = pg_hton16(shown_.size())};
    memcpy(out.data + start, &header, sizeof header);
  }

  QueryDesc& query_;
  const SimplePlan& plan_;
  Vector<Table> tables_;
  std::size_t rows_ = 0;
  Vector<int> shown_;  // The targets that aren't there only to be sorted by.
};

void Run(QueryDesc* query, ScanDirection direction, uint64 count) {
  const auto send = [&] {
    const std::optional<SimplePlan> plan = AsSimplePlan(query->planstate);
    return plan &&
           InContext(query->estate->es_query_cxt, [&] { return Output(*query, *plan).Send(); });
  };
  if (!WantsPlainRows(*query, direction, count) || !Entered(send))
    next_run(query, direction, count);
}

}  // namespace

void InstallDirectOutput() { next_run = ReplaceHook(ExecutorRun_hook, Run, standard_ExecutorRun); }

}  // namespace shellcube::postgres
