// A log of shapes, arranged so as to say quickly what any cuboid would save.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "cube/constancy.h"
#include "cube/groups.h"
#include "cube/state_id.h"
#include "proto/shapes.pb.h"
#include "proto/state.pb.h"

namespace shellcube::cube {

// Of the states that requests ask for most. A request for another one is left to scans.
using StateSet = std::bitset<128>;

// A cuboid, but for its states.
struct Outline {
  Combination levels;  // In one of people, only the constant dimensions.
  std::optional<pb::People> people;
};

// Costs are in nanoseconds of CPU time for each of the table's facts. Each Combination ascends by
// dimension. Thread-safety: one thread at a time.
class Demand {
 public:
  // The requests of one form: their totals, or one set's counts of entities.
  struct Need {
    StateSet states;
    double requests = 0;
    double scan_ns = 0;  // Of one request.
    double spared = 1;   // The part of that which cells could spare.
    double weight = 0;   // That part of all those that are to be expected again.
    // It is no request's own, but what an Assembler must know before it can cut a range.
    bool is_census = false;
  };
  // A cuboid has the levels for that need. It would leave that share of the scan to be done.
  struct Match {
    std::uint32_t need = 0;
    float residue = 0;
  };

  // Requires: `table` outlives it.
  Demand(const pb::Table& table, const pb::Shapes& shapes, Constancy constancy = {});

  [[nodiscard]] const std::vector<Need>& needs() const { return needs_; }
  [[nodiscard]] const std::vector<StateId>& states() const { return states_; }  // By their bits.
  // What scanning for every logged request would cost.
  [[nodiscard]] double total_ns() const { return total_ns_; }
  // The share of requests that ask for the state.
  [[nodiscard]] double Popularity(std::size_t state) const { return popularity_[state]; }

  // Each need once, valid until the next call.
  std::span<const Match> Matches(const Outline& cuboid);

  // Those that were asked for, and likely unions of them.
  [[nodiscard]] std::vector<Outline> Candidates() const;

  // Gives nothing if one of them is no level of the table.
  [[nodiscard]] std::optional<Combination> CombinationOf(
      std::span<const std::uint32_t> levels) const;
  [[nodiscard]] std::optional<Outline> OutlineOf(const pb::LearnedCuboid& cuboid) const;
  // The dimensions that are filtered by most come first.
  [[nodiscard]] std::vector<std::uint32_t> LevelsOf(const Outline& cuboid) const;
  // It ignores those that no request asks for.
  [[nodiscard]] StateSet StatesOf(std::span<const std::uint32_t> codes) const;

 private:
  struct Asked {
    Outline cuboid;
    double weight = 0;
    std::vector<Match> matches;
  };

  void ListStates(const pb::Shapes& shapes);
  void Add(const pb::Shape& shape);
  void AddNeed(const pb::Shape& shape, StateSet states, double share);
  // Returns whether cuboids could give all of its counts of entities.
  bool AddPeople(const pb::Shape& shape);
  // The least that would do. Gives nothing if no cuboid's counts would add up to the form's.
  [[nodiscard]] std::optional<Outline> OutlineOf(const pb::PeopleForm& form) const;
  [[nodiscard]] bool FollowsFrom(std::uint32_t level, std::span<const std::uint32_t> apart) const;
  void AddMatch(const pb::Form& form, const Outline& cuboid, double residue);
  [[nodiscard]] Outline Widened(Outline cuboid, Prefix commonest) const;
  void AddCensuses(const pb::Shapes& shapes);
  void PriceUnscanned(double usual_ns);
  void Collect(std::span<const Prefix> rest, std::uint64_t name);

  const pb::Table& table_;
  const Constancy constancy_;
  absl::flat_hash_map<std::uint32_t, Prefix> prefixes_;  // By the column of their last level.
  std::vector<StateId> states_;
  std::vector<double> popularity_;
  std::vector<Need> needs_;
  double total_ns_ = 0;
  absl::flat_hash_map<std::uint64_t, Asked> asked_;  // By the hash of their levels.
  // Such hashes, for requests that differ only in their filters, like a dashboard's tile.
  absl::flat_hash_map<std::uint64_t, std::vector<std::uint64_t>> families_;
  std::vector<std::vector<double>> filtered_;  // Requests, by dimension and by depth from 1.

  std::vector<Match> matches_;
  std::vector<std::uint32_t> places_;  // Where each need may be in `matches_`.
};

}  // namespace shellcube::cube
