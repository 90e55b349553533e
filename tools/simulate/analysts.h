// People who ask a gateway's coordinator questions, and check every answer.
#pragma once

#include "gateway/coordinator.h"
#include "simulate/faults.h"
#include "simulate/referee.h"

namespace shellcube::simulate {

// Those of one gateway's process.
class Analysts {
 public:
  Analysts(World& world, Referee& referee, const Faults& faults, const Machine& machine,
           gateway::Coordinator& coordinator)
      : world_(world),
        referee_(referee),
        faults_(faults),
        machine_(machine),
        coordinator_(coordinator) {}

  // One statement. It may fail, but never be wrong. With `scans`, it reads every slice.
  Status Ask(bool scans);
  // Statements on one version, with a long wait between them.
  void HoldTransaction();

 private:
  Result<gateway::ViewPtr> Begin();
  Status Query(const gateway::ViewPtr& view, bool scans);
  void CheckEpochIsKnown();
  [[nodiscard]] bool IsEpochOwed() const;

  World& world_;
  Referee& referee_;
  const Faults& faults_;
  const Machine& machine_;
  gateway::Coordinator& coordinator_;
};

}  // namespace shellcube::simulate
