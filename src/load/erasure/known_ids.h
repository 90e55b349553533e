// Tells which of a withdrawal's ids are somebody's, so that a mistyped one is never taken for done.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/rights/withdrawn_ids.h"
#include "load/session.h"

namespace shellcube::load {

// An id is known if a table, a release or a shared table about those people has it, or had it when
// it was withdrawn. So a repeat of a withdrawal succeeds, and that of a mistake fails again.
// Spaces around a text id are part of it only if it is known with them.
// Thread-safety: one thread at a time.
class KnownIds {
 public:
  // Fails if one is no value of the entity.
  static Result<KnownIds> Of(const pb::ColumnSchema& entity, std::vector<std::string> ids,
                             bool allows_unknown);

  // Looks for those that are still unknown. The first call goes on to all the tables about these
  // people. Requires: `state` is the base of that change.
  Status Search(net::Network& network, std::uint64_t change, const pb::State& state, TableId table);

  // To be withdrawn, as far as is known.
  [[nodiscard]] std::vector<std::int64_t> Keys() const;
  [[nodiscard]] cluster::WithdrawalKeys Unseen() const;
  [[nodiscard]] std::vector<std::string> Unknown() const;

  // The ids as they were given, and then the padded ones without their spaces.
  [[nodiscard]] std::span<const std::string> spellings() const { return spellings_; }

 private:
  Status SearchTable(net::Network& network, std::uint64_t change, const pb::State& state,
                     const pb::Table& table);
  Status SearchShared(net::Network& network, const pb::State& state);
  void SearchList(const cluster::WithdrawalKeys& list);
  [[nodiscard]] cluster::WithdrawalKeys Sought() const;
  [[nodiscard]] bool IsKnown(std::size_t spelling) const;

  pb::ColumnSchema entity_;
  bool allows_unknown_ = false;
  std::vector<std::string> spellings_;
  std::vector<std::int64_t> keys_;  // Of each spelling.
  std::vector<std::size_t> bare_;   // For each given id, its spelling without spaces.
  cluster::WithdrawalKeys found_;   // Known just as they are spelled.
  // Padded ones that 0.4.1 or earlier barred along with their bare spelling, while neither had
  // facts.
  cluster::WithdrawalKeys barred_;
  bool has_searched_all_ = false;
};

// The first few, quoted, for a message.
std::string SomeOf(std::span<const std::string> ids);

}  // namespace shellcube::load
