// The rows of shared tables, and which of them are of somebody who has been withdrawn.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/rights/shared_ids.h"
#include "cluster/rights/withdrawn_ids.h"
#include "cluster/transfer/files.h"
#include "net/rpc.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

using KeysOfColumn = absl::FunctionRef<Result<WithdrawalKeys>(const pb::IdColumn&)>;

// Without the spaces or decimal places that a column of that SQL type adds.
std::string_view AsId(std::string_view value, std::string_view type);

// Tells those keys' ids by their text.
class GoneIds {
 public:
  GoneIds(const pb::IdColumn& column, WithdrawalKeys keys);
  [[nodiscard]] bool Has(std::string_view id) const;

 private:
  WithdrawalKeys keys_;
  bool were_text_;  // Some keys may be of text ids, though the column has integers.
};

// Zstandard's. With it, a part is packed in a fraction of a second.
inline constexpr int kCompressionLevel = 9;

std::string Compress(std::string_view plain, int level = kCompressionLevel);
std::optional<std::string> Decompress(std::string_view packed);

// A table's rows come in parts. A small table's only one is in its record, and a large one's are
// the files of a shard. `salt` keeps equal parts apart, since a file is named by its bytes.
std::string PackPart(const pb::SharedRows& rows, std::uint64_t salt, int level = kCompressionLevel);
std::size_t PlainBytes(std::string_view part);

// One part, unpacked. Its many small messages are in an arena.
class PartRows {
 public:
  static Result<PartRows> Of(const pb::Shared& shared, std::string_view part);
  pb::SharedRows* operator->() const { return rows_; }
  pb::SharedRows& operator*() const { return *rows_; }

 private:
  std::unique_ptr<google::protobuf::Arena> arena_ = std::make_unique<google::protobuf::Arena>();
  pb::SharedRows* rows_ = google::protobuf::Arena::Create<pb::SharedRows>(arena_.get());
};

// Deletes the rows in which a column of ids has one of its keys. Thread-safety: any thread.
class RowFilter {
 public:
  // Requires: `shared` outlives it.
  static Result<RowFilter> Of(const pb::Shared& shared, KeysOfColumn keys);

  [[nodiscard]] bool keeps_all() const { return columns_.empty(); }
  // Nothing if the part has no such row.
  [[nodiscard]] Result<std::optional<std::string>> Apply(std::string_view part) const;
  // Sets the byte of each such row, and says whether any was clear.
  bool Mark(const pb::SharedRows& rows, std::string& marks) const;

 private:
  struct Ids {
    int place;
    GoneIds gone;
    std::string type;
  };

  const pb::Shared* shared_ = nullptr;
  std::vector<Ids> columns_;
};

// Reads the parts of a state's shared tables. Thread-safety: any thread.
class SharedParts {
 public:
  // Requires: the state outlives it.
  SharedParts(net::Network& network, const pb::State& state)
      : state_(state), files_(network, state.nodes()) {}

  // A word for each part, which changes with its rows.
  [[nodiscard]] std::vector<std::string> Digests(const pb::Shared& shared) const;
  // Without those that are marked.
  Result<PartRows> Read(const pb::Shared& shared, std::size_t part);

 private:
  const pb::State& state_;
  Files files_;
};

// Applies a RowFilter to a table of the state, and says whether that has changed. A part that the
// disks have no room to write again only has its rows marked, until a later call finds room.
// Requires: it is called by a Mutation of that change.
Result<bool> DeleteRows(net::Network& network, std::uint64_t change, pb::State& state,
                        pb::Shared& shared, KeysOfColumn keys);

// Whom a state's lists of the withdrawn bar from shared tables. It fetches each list at most once.
// Requires: the state outlives it, and its tables don't change. Thread-safety: one at a time.
class Withdrawn {
 public:
  // A table that was shared earlier has lost those who had left by then. A restore may since have
  // given their ids to other people, so the oldest withdrawals count only for a new share.
  enum class For : std::uint8_t { kNewShare, kEarlierShare };

  Withdrawn(net::Network& network, const pb::State& state, For use)
      : network_(network), state_(state), use_(use) {}

  // Those who have left all of the column's tables. If these have all been dropped, the other
  // tables about the same people tell who has left every table.
  Result<WithdrawalKeys> operator()(const pb::IdColumn& column) const;

 private:
  struct List {
    WithdrawalKeys all;
    WithdrawalKeys wide;  // Less those who are known to have left with --only.
  };

  [[nodiscard]] Result<const List*> ListOf(const pb::Table& table) const;
  [[nodiscard]] Result<WithdrawalKeys> Of(const pb::IdColumn& column, EntityId entity) const;
  [[nodiscard]] WithdrawalKeys OfDroppedTables(const pb::IdColumn& column, EntityId entity) const;

  net::Network& network_;
  const pb::State& state_;
  For use_;
  mutable std::map<std::uint32_t, List> lists_;
};

}  // namespace shellcube::cluster
