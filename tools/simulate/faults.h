// Breaks things, and mends them again.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "simulate/referee.h"
#include "simulate/world.h"

namespace shellcube::simulate {

// Faults come in episodes, whose few faults begin together and end together. Episodes may overlap.
// Each seed has only some kinds of fault, so that their combinations come often. Only two nodes
// ever lose what they have synced, since that is what is promised. Nothing else is limited.
class Faults {
 public:
  Faults(World& world, Referee& referee);

  // Returns once all is mended.
  void Run(Time length);

  // When a fault last began or ended.
  [[nodiscard]] Time last_change() const { return last_change_; }
  // Whether it may have been kept from the catalog at any time since then.
  [[nodiscard]] bool WasHindered(const Machine& machine, Time since) const;

 private:
  using Mend = std::function<void()>;
  using Kind = Mend (Faults::*)(Machine& victim);
  struct Hindrance {
    int open = 0;
    Time ended{};
  };

  Machine& AwaitMoment(Time deadline);
  Machine& AnyMachine();
  std::vector<Machine*> SomeNodes();
  Mend Hinder(const Host& host);
  Mend Disturb(Links::Trouble trouble, bool is_mutual);
  Mend Halt(Machine& victim, bool loses_power);

  Mend Kill(Machine& victim);
  Mend Pause(Machine& victim);
  Mend Isolate(Machine& victim);
  Mend Partition(Machine& victim);
  Mend SlowLinks(Machine& victim);
  Mend SlowDisk(Machine& victim);
  Mend FillDisks(Machine& victim);
  Mend BreakDisk(Machine& victim);
  Mend FlipBits(Machine& victim);
  Mend KillNodes(Machine& victim);
  Mend PauseNodes(Machine& victim);
  Mend KillAll(Machine& victim);
  Mend SpoilDisk(Machine& victim);
  Mend StopCatalog(Machine& victim);
  Mend RewindCatalog(Machine& victim);
  Mend Revive(Machine& victim);
  Mend EmptyCatalog(Machine& victim);
  Mend RevokeLeases(Machine& victim);
  Mend LoseAnswers(Machine& victim);

  World& world_;
  Referee& referee_;
  std::vector<Machine*> machines_;
  std::vector<Kind> kinds_;
  std::map<std::uint32_t, std::vector<Disk::Files>> old_disks_;  // Of the two nodes.
  std::vector<CatalogServer::Data> old_catalogs_;
  std::map<const Host*, Hindrance> hindrances_;
  Time next_revocation_{};
  Time last_change_ = Now();
};

}  // namespace shellcube::simulate
