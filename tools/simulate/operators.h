// People who load and remove facts, and add and drain nodes, with the product's own commands.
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
    std::string name;
    std::function<Result<Epoch>(const load::Session&)> run;  // Gives the epoch that it made, or 0.
    Edit edit = [](Model&) {};
    // Must hold of the latest version once it has succeeded.
    std::function<bool(const Model&)> is_done = [](const Model&) { return true; };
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
  Command ChangeNodes();
  Command Optimize();
  int TakeNight();

  World& world_;
  Referee& referee_;
  const int people_ = 2 + Below(10);
  const bool has_text_ids_ = OneIn(2);
  const Time longest_rest_ = Between(3s, 60s);
  pb::Table table_;
  int last_name_ = 0;
  // Those that are acknowledged, and that no command has been told to remove.
  std::vector<int> nights_;
  std::vector<std::string> releases_;
};

}  // namespace shellcube::simulate
