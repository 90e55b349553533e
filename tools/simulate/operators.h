// People who change facts, tables, releases, users and nodes, with the product's own commands.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "load/erasure/erase.h"
#include "simulate/referee.h"
#include "simulate/world.h"

namespace shellcube::simulate {

class Operators {
 public:
  Operators(World& world, Referee& referee) : world_(world), referee_(referee) {}

  void CreateTable();
  // Gives commands from that machine until `is_over`. Each is repeated until it succeeds.
  void Work(Machine& machine, const bool& is_over);

 private:
  struct Command {
    Intent intent;
    std::function<Result<Epoch>(const load::Session&)> run;  // Gives the epoch that it made, or 0.
    // The refusals that a repeat, or another operator's command, may rightly bring.
    std::vector<std::string_view> harmless;
    std::function<void()> afterwards = [] {};
  };

  void Give(Machine& machine, const Command& command);
  Command AnyCommand();
  Command Load();
  Command Withdraw();
  Command RetractBatch();
  Command RetractWhere();
  Command Retract(const load::Retractee& what, const std::function<bool(const Fact&)>& matches);
  Command ChangeReleases();
  Command ChangeNulls();
  Command ChangeOtherTable();
  Command ChangeColumn();
  Command ChangeUser();
  Command ChangeNodes();
  Command Optimize();
  int TakeNight();
  [[nodiscard]] bool Lacks(const std::string& object) const;
  [[nodiscard]] std::string Schema() const;

  World& world_;
  Referee& referee_;
  const int people_ = 2 + Below(10);
  const bool has_text_ids_ = OneIn(2);
  const Time longest_rest_ = Between(3s, 60s);
  pb::Table table_;
  int last_name_ = 0;
  // Those that are acknowledged, and that no command has been told to remove.
  std::vector<int> nights_;
};

}  // namespace shellcube::simulate
