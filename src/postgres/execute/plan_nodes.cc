#include "postgres/execute/plan_nodes.h"

#include "postgres/execute/scan.h"

namespace shellcube::postgres {
namespace {

struct CustomState {
  CustomScanState node;
  Scan* scan;
};

Scan& ScanOf(CustomScanState* node) { return *reinterpret_cast<CustomState*>(node)->scan; }
Scan& ScanOf(ForeignScanState* node) { return *static_cast<Scan*>(node->fdw_state); }

template <class State>
TupleTableSlot* Next(State* node) {
  return Entered([&] { return ScanOf(node).Next(); });
}

void BeginCustom(CustomScanState* node, EState* /*state*/, int flags) {
  const auto* plan = castNode(CustomScan, node->ss.ps.plan);
  reinterpret_cast<CustomState*>(node)->scan =
      New<Scan>(node->ss, plan->custom_private, plan->custom_exprs, /*by_attribute=*/false, flags);
}

int EntryOf(const CustomScanState& node) {
  return bms_singleton_member(castNode(CustomScan, node.ss.ps.plan)->custom_relids);
}

// When another transaction has changed a row that the statement changes or locks, PostgreSQL runs
// the plan again, and each scan must then give only the row that it gave before.
bool IsMarked(const CustomScanState& node) {
  const EPQState* recheck = node.ss.ps.state->es_epq_active;
  return recheck != nullptr && recheck->relsubs_rowmark[EntryOf(node) - 1] != nullptr;
}

TupleTableSlot* MarkedRow(CustomScanState& node) {
  EPQState* recheck = node.ss.ps.state->es_epq_active;
  const int entry = EntryOf(node);
  TupleTableSlot* slot = ExecClearTuple(node.ss.ss_ScanTupleSlot);
  if (!std::exchange(recheck->relsubs_done[entry - 1], true))
    EvalPlanQualFetchRowMark(recheck, static_cast<Index>(entry), slot);
  return slot;
}

TupleTableSlot* NextCustom(ScanState* state) {
  auto* node = castNode(CustomScanState, state);
  return IsMarked(*node) ? MarkedRow(*node) : Next(node);
}

// A scan of no relation must fill its own slot when it is asked to recheck.
TupleTableSlot* ExecuteCustom(CustomScanState* node) {
  return ExecScan(&node->ss, NextCustom, [](ScanState* state, TupleTableSlot* /*row*/) {
    return !TTS_EMPTY(NextCustom(state));
  });
}

constexpr CustomExecMethods kCustomMethods{
    .CustomName = "Shellcube",
    .BeginCustomScan = BeginCustom,
    .ExecCustomScan = ExecuteCustom,
    .EndCustomScan = [](CustomScanState*) {},
    .ReScanCustomScan =
        [](CustomScanState* node) {
          ScanOf(node).Rewind();
          ExecScanReScan(&node->ss);
        },
    .ExplainCustomScan =
        [](CustomScanState* node, List* ancestors, ExplainState* state) {
          Entered([&] { ScanOf(node).Explain(*state, ancestors, /*shows_arguments=*/true); });
        },
};

Node* NewCustomState(CustomScan* /*plan*/) {
  auto* state = reinterpret_cast<CustomState*>(newNode(sizeof(CustomState), T_CustomScanState));
  state->node.methods = &kCustomMethods;
  return AsNode(state);
}

}  // namespace

const CustomScanMethods kCustomScanMethods{.CustomName = "Shellcube",
                                           .CreateCustomScanState = NewCustomState};

Scan* ScanIn(PlanState* node) {
  if (IsA(node, ForeignScanState)) {
    auto* foreign = castNode(ForeignScanState, node);
    const bool is_ours = foreign->fdwroutine->IterateForeignScan == Next<ForeignScanState>;
    return is_ours ? &ScanOf(foreign) : nullptr;
  }
  if (!IsA(node, CustomScanState)) return nullptr;
  auto* custom = castNode(CustomScanState, node);
  return custom->methods == &kCustomMethods ? &ScanOf(custom) : nullptr;
}

void AddForeignScanMethods(FdwRoutine& routine) {
  routine.BeginForeignScan = [](ForeignScanState* node, int flags) {
    const auto* plan = castNode(ForeignScan, node->ss.ps.plan);
    node->fdw_state =
        New<Scan>(node->ss, plan->fdw_private, plan->fdw_exprs, /*by_attribute=*/true, flags);
  };
  routine.IterateForeignScan = Next<ForeignScanState>;
  routine.ReScanForeignScan = [](ForeignScanState* node) { ScanOf(node).Rewind(); };
  routine.EndForeignScan = [](ForeignScanState*) {};
  routine.ExplainForeignScan = [](ForeignScanState* node, ExplainState* state) {
    // It isn't told the plans above it, and arguments may come from them.
    Entered([&] { ScanOf(node).Explain(*state, NIL, /*shows_arguments=*/false); });
  };
}

}  // namespace shellcube::postgres
