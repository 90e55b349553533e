// Reads and writes cube files.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/checked_copy.h"
#include "base/error.h"
#include "base/packing.h"
#include "base/work_vector.h"
#include "cube/state_id.h"
#include "proto/cube_file.pb.h"
#include "query/aggregate/states.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

// The error of a mini-cube whose files lack some facts or a state. A scan must answer instead.
inline constexpr std::string_view kLacking = "55001";

// Whether a piece adds its facts to the cells, or takes them away.
enum class Sign : std::uint8_t { kAdd, kRemove };

// The still packed columns of one stored cuboid. It mustn't outlive its file.
class CuboidReader {
 public:
  [[nodiscard]] std::size_t cells() const { return stored_->cells(); }
  // A learned cuboid says how many facts it counts. A group says only how many it takes away.
  [[nodiscard]] std::int64_t facts() const { return group_->facts(); }
  // A group holds every state: a measure that is newer than the file has had no input.
  [[nodiscard]] bool Holds(StateId id) const;

  // Of the given cells, which ascend, or of all. A state that it doesn't hold is kLacking.
  using Cells = std::optional<std::span<const std::uint32_t>>;
  [[nodiscard]] Result<Column> Key(std::uint32_t column, Cells cells = {}) const;
  [[nodiscard]] Result<query::States> State(StateId id, Cells cells = {}) const;
  // As Unpacker::Bounds. NULL counts as 0.
  [[nodiscard]] WorkVector<std::pair<std::int64_t, std::int64_t>> KeyBounds(
      std::uint32_t column) const;

 private:
  friend class CubeFile;

  [[nodiscard]] Unpacker KeyColumn(std::uint32_t column) const;

  const pb::StoredGroup* group_ = nullptr;
  const pb::StoredCuboid* stored_ = nullptr;
  std::span<const StateId> states_;
  std::shared_ptr<const char> copy_;
  std::vector<std::string_view> columns_;  // In that. Keys, then states.
};

struct CellChoice {
  std::span<const CuboidReader::Cells> chosen;  // For each reader. Empty means all their cells.
  std::size_t most_cells = std::numeric_limits<std::size_t>::max();  // More are a code::kLimit.
};

// The cells of them all, each once. It unpacks all their keys together, but the states of only one
// reader at a time.
Result<query::GroupTable> MergeCells(std::span<const CuboidReader> readers,
                                     std::span<const std::uint32_t> keys,
                                     std::span<const StateId> states,
                                     const CellChoice& choice = {});

// Opening checks only the directory. A cuboid is read from a copy on which its checksum was
// verified, so the file may be mapped. A mismatch is a code::kCorrupt error.
// Thread-safety: any number of threads may use one at once.
class CubeFile {
 public:
  static Result<std::shared_ptr<const CubeFile>> Open(Bytes file);

  [[nodiscard]] const pb::CubeDirectory& directory() const { return directory_; }
  [[nodiscard]] std::span<const StateId> states() const { return states_; }

  // Whether facts may have been taken away from its groups, so that they may have lost extremes.
  [[nodiscard]] bool is_subtracted() const { return !directory_.has_all_extremes(); }

  // `group` indexes Layout.groups, or is a learned cuboid's id.
  [[nodiscard]] bool Has(std::uint32_t group) const;
  [[nodiscard]] Result<const pb::StoredGroup*> Group(std::uint32_t group) const;
  // Whether the group has no cells here, since it was too large.
  [[nodiscard]] bool HasGivenUp(std::uint32_t group) const;
  // The smallest of a group's cuboids that has all these key columns, or that `part` of a learned
  // cuboid.
  [[nodiscard]] Result<CuboidReader> Read(std::uint32_t group, std::span<const std::uint32_t> keys,
                                          std::optional<int> part = {}) const;
  // What that would read of the file. It is empty if the cache has it, or Read would refuse.
  [[nodiscard]] std::string_view Missing(std::uint32_t group, std::span<const std::uint32_t> keys,
                                         std::optional<int> part) const;

 private:
  Bytes file_;
  pb::CubeDirectory directory_;
  std::vector<StateId> states_;
  std::vector<std::vector<StateId>> own_states_;  // For each stored group.
  // For each stored group and cuboid.
  mutable std::vector<std::vector<CheckedCopy>> copies_;
};

// The position of the smallest of `group`'s cuboids that has all of `keys`.
std::optional<int> SmallestCovering(const pb::StoredGroup& group,
                                    std::span<const std::uint32_t> keys);

struct Piece {
  std::string bytes;                    // A cube file.
  std::uint64_t cells = 0;              // For pb::File.rows.
  std::vector<std::uint32_t> given_up;  // Likewise.
};

class CubeWriter {
 public:
  CubeWriter();                                                     // For learned cuboids.
  CubeWriter(std::span<const StateId> states, bool is_subtracted);  // For groups.

  // The result is valid until the next group starts.
  const pb::StoredGroup& StartGroup(std::uint32_t group, std::span<const pb::CubeAxis> axes,
                                    std::int64_t facts = 0);
  // Requires: the states begin with kRowCount.
  void StartLearned(const pb::LearnedCuboid& cuboid, std::span<const StateId> states,
                    std::int64_t facts);
  // Requires: `table` has these keys, and the group's states. A group's first is its finest.
  void AddCuboid(std::span<const std::uint32_t> keys, const query::GroupTable& table);
  // Takes back all of the group's cells, which marks it as given up.
  void GiveUp();

  [[nodiscard]] std::uint64_t bytes() const { return piece_.bytes.size(); }
  [[nodiscard]] std::uint64_t cells() const { return piece_.cells; }
  Piece Finish() &&;

 private:
  pb::CubeDirectory directory_;
  Piece piece_;
};

}  // namespace shellcube::cube
